package queue

import "example.org/tess/internal/control/record"

// The layout on disk. Job numbers and ids are big-endian, so ranges of them are ranges of keys.

func countersKey() record.Key           { return record.Key("q#") }
func infoKey(task uint64) record.Key    { return record.Key("qi").U64(task) } // Info, of a task or a draft
func plansKey(task uint64) record.Key   { return record.Key("qp").U64(task) } // + last job: Page.plans
func openKeys() record.Key              { return record.Key("qo") }           // + task: it has not ended
func uploadKey(id uint64) record.Key    { return record.Key("qr").U64(id) }   // Reservation
func lineageKey(task uint64) record.Key { return record.Key("ql").U64(task) } // api.Lineage of the tasks before it
func tombstoneKeys() record.Key         { return record.Key("qz") }           // + number: an object prefix

// What a start or a commit writes about a task lies together. Finding a key's place in the memtable is most of
// the cost of applying a command, and neighbours share that work.
func changingKeys(task uint64) record.Key { return record.Key("qt").U64(task) }
func jobsKey(task uint64) record.Key      { return append(changingKeys(task), 'j') } // + job: History
func progressKey(task uint64) record.Key  { return append(changingKeys(task), 'p') } // Progress
func statesKey(task uint64) record.Key    { return append(changingKeys(task), 's') } // + page: a state per job

func volumeKeys(task uint64) record.Key  { return append(changingKeys(task), 'v') } // + last job: Volume
func revisionKey(task uint64) record.Key { return append(changingKeys(task), 'r') } // Revision

// listKeys is followed by the complement of a task's id, so that the newest comes first. The user "" has every task.
func listKeys(user string) record.Key { return record.Key("qu").Text(user) }

func keyedKey(user, key string) record.Key { return record.Key("qk").Text(user).Text(key) } // Keyed

func seedKeys() record.Key { return record.Key("qg") } // + user: SeedAccount

// controlKeys is followed by the digest of a Control that has a key, and holds a Keyed with the number of jobs that it changed.
func controlKeys(task uint64) record.Key { return record.Key("qd").U64(task) }

func refusalKey(request []byte) record.Key { return append(record.Key("qfr"), request...) } // Refusal
func refusedKeys(user string) record.Key   { return record.Key("qfu").Text(user) }          // + complement of a serial number: a request

// A timer is filed under the age at which it started, so that a changed limit applies to it too.
type timer byte

const (
	waitTimer   timer = 'w'
	draftTimer  timer = 'd'
	uploadTimer timer = 'u'
)

func (t timer) keys() record.Key { return record.Key{Tag, 'x', byte(t)} }

func (t timer) key(since int64, id uint64) record.Key { return t.keys().U64(uint64(since)).U64(id) }

func accountKeys(by By) record.Key { return record.Key{Tag, 'a', byte(by)} } // + name: Account
func pastKeys(by By) record.Key    { return record.Key{Tag, 'c', byte(by)} } // + day + name: an Account as that day left it

// Visits are filed by the week in which they ended, so that old ones go with one deletion.
func weekKeys(week uint32) record.Key { return record.Key("qh").U32(week) }

func visitsKey(week uint32, site, host string) record.Key {
	return weekKeys(week).Text(site).Text(host)
} // + end + attempt: Visit

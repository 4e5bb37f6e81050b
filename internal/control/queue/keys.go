package queue

import "example.org/tess/internal/control/record"

// The layout on disk. Job numbers and ids are big-endian, so ranges of them are ranges of keys.

func countersKey() record.Key          { return record.Key("q#") }
func infoKey(task uint64) record.Key   { return record.Key("qi").U64(task) } // Info, of a task or a draft
func openKeys() record.Key             { return record.Key("qo") }           // + task: it has not ended
func plansKey(task uint64) record.Key  { return record.Key("qp").U64(task) } // + last job: Page.plans
func statesKey(task uint64) record.Key { return record.Key("qs").U64(task) } // + page: a state per job
func jobsKey(task uint64) record.Key   { return record.Key("qj").U64(task) } // + job: History
func accountKeys() record.Key          { return record.Key("qa") }           // + user: Account
func uploadKey(id uint64) record.Key   { return record.Key("qr").U64(id) }   // Reservation
func tombstoneKeys() record.Key        { return record.Key("qz") }           // + number: an object prefix

// Tasks are listed newest first, so these two end in the complement of the id.
func progressKeys() record.Key            { return record.Key("qt") }
func userTasksKey(user string) record.Key { return record.Key("qu").Text(user) }

func progressKey(task uint64) record.Key { return progressKeys().U64(^task) }

func keyedKey(user, key string) record.Key { return record.Key("qk").Text(user).Text(key) }

// A timer is filed under the age at which it started, so that a changed limit applies to it too.
type timer byte

const (
	waitTimer   timer = 'w'
	draftTimer  timer = 'd'
	uploadTimer timer = 'u'
)

func (t timer) keys() record.Key { return record.Key{Tag, 'x', byte(t)} }

func (t timer) key(since int64, id uint64) record.Key { return t.keys().U64(uint64(since)).U64(id) }

func spentKeys(by By) record.Key { return record.Key{Tag, 'c', byte(by)} } // + day + name: Spent

func visitsKey(site, host string) record.Key { return record.Key("qh").Text(site).Text(host) } // + end + attempt: Visit

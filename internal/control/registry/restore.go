package registry

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/control/replica"
)

// A Restorer stands in for a Machine while a backup is restored, and is never part
// of a log. Its one command, which is empty, enrols the new group's first member.
type Restorer struct {
	*Machine
	Dir, Name, Address string
	StoresEpoch        uint64                  // of the newest directory that a store has
	Forgotten          *api.Directory          // the last of the history that is left out, if it is known
	Issued             *api.ListTokensResponse // by that history
	NodeTokens         map[string]string       // of the servers that it ended with
}

// keepIssued leaves each name with its account, since logins and tokens outlive the history that gave them, and a ban is of an account.
func (r Restorer) keepIssued(b *pebble.Batch, next *State) error {
	tx := record.Txn{Batch: b}
	for _, p := range r.Issued.GetPeople() {
		tx.Put(personKeys().Text(p.GetName()), p)
	}
	for _, t := range r.Issued.GetTokens() {
		if t.GetKeyId() <= next.Lost.GetNewestKey() { // a later key is gone, and its number may be given again
			tx.Put(tokenKey(t.GetClaims()), t)
		}
	}
	return tx.Err()
}

// Apply implements replica.Machine.
func (r Restorer) Apply(b *pebble.Batch, now time.Time, _ []byte) (any, error) {
	next := proto.CloneOf(r.State())
	if next.GetDirectory() == nil {
		return nil, errors.New("the backup describes no grid")
	}
	next.mend()
	// Running nodes may hold directories newer than the backup, and the higher epoch wins.
	d := next.Directory
	next.Lost = &Lost{AfterEpoch: d.Epoch, BeforeEpoch: max(d.Epoch+1, r.StoresEpoch+1, uint64(now.UnixMilli())), NewestKey: d.KeyIds[0], AdminToken: newTokenID()}
	d.Epoch = next.Lost.BeforeEpoch
	var matchmakers []replica.Member
	for _, n := range d.Servers(api.Role_ROLE_MATCHMAKER, "") {
		matchmakers = append(matchmakers, replica.Member{Name: n.Name})
	}
	next.recallDenials(r.Forgotten, matchmakers)
	if r.Forgotten != nil {
		next.recallGate(r.Forgotten.GetBackupGate())
		d.Withdrawn = r.Forgotten.GetWithdrawn()
		if next.recallKeys(r.Forgotten); next.trustsRetiredKey() {
			next.retireBackupsKeys(slices.AppendSeq(slices.Collect(maps.Values(next.NodeTokens)), maps.Values(r.NodeTokens)))
		}
	}
	if _, err := next.Enrol(r.Dir, r.Name, r.Address); err != nil {
		return nil, err
	}
	next.Act = nil
	raw, err := proto.Marshal(next)
	if err != nil {
		return nil, err
	}
	r.publish(next)
	return nil, errors.Join(r.keepIssued(b, next), b.Set([]byte(stateKey), raw, nil))
}

// Readmits reports whether claims and req are those of a matchmaker at the address that the state records, so that
// granting them needs no leader. Its token may be one that it has not joined with; that is logged once there is a leader.
func (s *State) Readmits(claims *api.Claims, req *api.JoinRequest) bool {
	n := s.GetDirectory().Node(claims.Name)
	return n.GetRole() == api.Role_ROLE_MATCHMAKER && claims.Role == n.Role && req.Role == n.Role &&
		req.Address == n.Address && !s.Directory.Refuses(claims)
}

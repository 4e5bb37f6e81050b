package queue

import "testing"

func TestMembersNeedWhatTheRecordsHold(t *testing.T) {
	m := newMember(t)
	m.do(submitCommand(&Submit{Info: newInfo("ada", 1), Seal: &Seal{}}))
	before := m.q.Needed()
	m.do(&Command{Kind: &Command_ArchiveVisits{&ArchiveVisits{}}})
	if after := m.q.Needed(); before != 0 || after != OldUsage {
		t.Errorf("they needed %d, and then %d", before, after)
	}
}

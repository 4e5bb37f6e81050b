package queue

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func TestTheLogRefersToWhatIsStoredOrMayYetBe(t *testing.T) {
	m := newMember(t)
	task := m.do(submitCommand(&Submit{Info: newInfo("ada", 3), Seal: &Seal{}})).ID
	id := func(job uint32) *api.AttemptID { return &api.AttemptID{Task: task, Job: job, Attempt: 1} }
	m.do(batchCommand(0, bindOp(id(0), 1), bindOp(id(1), 1), bindOp(id(2), 1)))
	m.do(batchCommand(0, &Op{Report: &api.Report{Id: id(1), Outcome: api.Outcome_OUTCOME_SUCCEEDED, Stored: stored(id(1), 10)}},
		&Op{Report: &api.Report{Id: id(2), Outcome: api.Outcome_OUTCOME_LOST}}))
	for object, want := range map[string]bool{
		api.AttemptObject(id(0)): true, api.AttemptObject(id(1)): true, api.AttemptObject(id(2)): false,
		"task/99/0/1/": false, api.UploadObject(99): false, "something/else/": true,
	} {
		if got, err := Refers(m.db, object); got != want || err != nil {
			t.Errorf("%s: %v, %v", object, got, err)
		}
	}
}

func TestARestorePromisesNoUploadThatNothingUses(t *testing.T) {
	m := newMember(t)
	reserve := func() uint64 { return m.do(&Command{Kind: &Command_Reserve{&Reserve{User: "ada", Size: 1}}}).ID }
	sent, kept := reserve(), reserve()
	reserve() // its reply was lost
	info := newInfo("ada", 1)
	info.Spec.Bundle = upload(sent)
	m.check(m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).Err)
	m.check(m.do(&Command{Kind: &Command_Keep{&Keep{User: "ada", Object: api.UploadObject(kept), Keeper: "dataset"}}}).Err)
	m.do(&Command{Kind: &Command_Restored{&Restored{Thorough: true}}})
	var promised []string
	m.check(EachPromised(m.db, func(s *api.Stored) error {
		promised = append(promised, s.GetObject())
		return nil
	}, nil))
	if !slices.Equal(promised, []string{api.UploadObject(sent), api.UploadObject(kept)}) {
		t.Errorf("the stores must have %v", promised)
	}
}

func TestARestoreChargesForNoUploadThatNothingUses(t *testing.T) {
	m := newMember(t)
	reserve := func(size int64) uint64 {
		return m.do(&Command{Kind: &Command_Reserve{&Reserve{User: "ada", Size: size}}}).ID
	}
	submit := func(bundle uint64) error {
		info := newInfo("ada", 1)
		info.Spec.Bundle = upload(bundle)
		return m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}})).Err
	}
	used, unused := reserve(1), reserve(100)
	m.check(submit(used))
	encoded, err := EncodeRestored(m.now, Spent{}, func() uint64 { return 1 })
	m.check(err)
	restored := &Command{}
	m.check(proto.Unmarshal(encoded, restored))
	m.do(restored)
	for range 2 { // the second acts on the time that the first adds
		m.do(&Command{Kind: &Command_Sweep{&Sweep{ElapsedMs: 2 * UploadLife.Milliseconds()}}})
	}
	if charged := m.q.user("ada").account.GetStoredBytes(); charged != 1 {
		t.Errorf("ada is charged %d bytes, and uses 1", charged)
	}
	// What followed the backup may have used the upload, or removed it.
	tombstones, err := Tombstones(m.db, 0, 100)
	m.check(err)
	if slices.Contains(tombstones.GetPrefixes(), api.UploadObject(unused)) {
		t.Error("the upload was tombstoned")
	}
	if err := submit(unused); !errors.Is(err, record.ErrTooEarly) {
		t.Errorf("a task that names the upload got %v", err)
	}
}

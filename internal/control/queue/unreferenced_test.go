package queue

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

func TestEntriesGoWithTheLastTaskThatNamesThem(t *testing.T) {
	m := newMember(t)
	submit := func(edit func(*Info)) uint64 {
		info := newInfo("ada", 1)
		edit(info)
		r := m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}}))
		m.check(r.Err)
		m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_CANCEL, Task: r.ID}}})
		return r.ID
	}
	removing := func(task uint64, want ...string) {
		t.Helper()
		m.check(m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_REMOVE, Task: task, Recorded: true}}}).Err)
		objects, err := Unnamed(m.db)
		m.check(err)
		if !slices.Equal(objects, want) {
			t.Fatalf("without task %d, %v are unnamed; want %v", task, objects, want)
		}
		for _, prefix := range objects {
			for more := true; more; m.commit() {
				cmd, err := catalog.Encode(&catalog.Command{Kind: &catalog.Command_Forget{Forget: &catalog.Forget{Objects: prefix}}})
				m.check(err)
				m.batch = m.db.NewIndexedBatch()
				result, err := catalog.New().Apply(m.batch, m.now, cmd)
				m.check(err)
				more = result.(catalog.Result).More
			}
		}
	}
	bundle := m.do(&Command{Kind: &Command_Reserve{&Reserve{User: "ada", Size: 10}}}).ID
	source := submit(func(i *Info) { i.Spec.Bundle = upload(bundle) })
	retry := submit(func(i *Info) { i.RetryOf = source })
	reader := submit(func(i *Info) { i.Sources = []uint64{source} })
	files := []*api.File{{Path: "in the archive"}}
	for job := range uint32(catalog.PageSize + 1) {
		files = append(files, &api.File{Path: fmt.Sprint(job), Object: api.AttemptObject(&api.AttemptID{Task: retry, Job: job, Attempt: 1})})
	}
	ids := m.do(&Command{Kind: &Command_Register{&Register{Files: files}}}).Files

	removing(source, api.UploadObject(bundle))
	removing(reader, api.TaskObjects(retry))
	removing(submit(func(*Info) {}))
	for i, id := range ids {
		if _, err := catalog.File(m.db, id); errors.Is(err, record.ErrNotFound) != (i > 0) {
			t.Errorf("%v: %v", files[i], err)
		}
	}
}

package queue

import (
	"fmt"
	"testing"

	"example.org/tess/api"
)

func TestACancelledJobsProgressStaysUntilItsLogsAreSalvaged(t *testing.T) {
	for name, jobs := range map[string][]uint32{"its task": nil, "the job": {0}} {
		for _, running := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " while running: ", running), func(t *testing.T) {
				m, info := newMember(t), newInfo("ada", 2)
				info.Spec.Program.Slices = 4
				m.do(submitCommand(&Submit{Info: info, Seal: &Seal{}}))
				run := func(first uint32, r *api.Report) *api.AttemptID {
					id := &api.AttemptID{Task: 1, Piece: first, Attempt: m.job(1, 0).Piece(first, first+1).NextAttempt}
					op := bindOp(id, 1)
					op.Bind.Attempt.EndStep, op.Bind.Attempt.Steps = first+1, 4
					if m.do(batchCommand(0, op)); r != nil {
						if r.Id = id; r.GetStored() != nil {
							r.Stored = stored(id, 0)
						}
						m.do(batchCommand(0, &Op{Report: r}))
					}
					return id
				}
				saved := func() *api.Report {
					return &api.Report{Outcome: api.Outcome_OUTCOME_RECLAIMED, Usage: &api.Usage{Saves: 1}}
				}
				inStores := run(0, &api.Report{Outcome: api.Outcome_OUTCOME_PIECE_DONE, Part: &api.Part{}, Stored: &api.Stored{}})
				run(1, saved())
				run(1, saved())
				run(2, saved())
				run(2, &api.Report{Outcome: api.Outcome_OUTCOME_FAILED, Stored: &api.Stored{}}) // whose logs have the saved ones
				want := "[1: 1-2 0: 0-1]"
				if running {
					run(3, nil)
					want = "[3: 1-1 1: 1-2 0: 0-1]"
				}
				m.do(&Command{Kind: &Command_Control{&Control{Action: Control_ACTION_CANCEL, Task: 1, Jobs: jobs, Salvages: true}}})
				m.restart()
				expect := func(salvaged bool, charged int64) {
					t.Helper()
					ended, err := Ended(m.db, []*api.AttemptID{inStores})
					part := api.AttemptObject(inStores)
					if m.check(err); len(ended) == 1 != salvaged || dead([]string{part}, m.tombstones())[part] != salvaged || m.q.Storer("ada").Stored != charged {
						t.Errorf("caches may drop %v, the tombstones are %v, and ada stores %d", ended, m.tombstones(), m.q.Storer("ada").Stored)
					}
				}
				expect(false, 0)
				filed, err := ReadUnsalvaged(m.db, nil, 5)
				if m.check(err); len(filed) != 1 || filed[0].Stopping != running || filed[0].User != "ada" {
					t.Fatalf("these are filed: %v", filed)
				}
				done, places := &Salvage{Task: 1}, []string{}
				for _, p := range filed[0].Pieces {
					places = append(places, fmt.Sprintf("%d: %d-%d", p.GetId().GetPiece(), p.GetOldest(), p.GetId().GetAttempt()))
					done.Logs = append(done.Logs, &api.Stored{Object: api.LastLogsObject(p.GetId()), Size: 5})
				}
				if fmt.Sprint(places) != want {
					t.Errorf("its logs are sought in %v, want %v", places, want)
				}
				for range 2 {
					m.do(&Command{Kind: &Command_Salvaged{&Salvaged{Jobs: []*Salvage{done}}}})
					expect(true, 5*int64(len(places)))
				}
			})
		}
	}
}

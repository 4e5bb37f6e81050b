package job

import (
	"testing"

	"example.org/tess/api"
)

func TestAJobIsToldItsNumberUnlessThatIsWithheld(t *testing.T) {
	m := newMachine(t)
	for _, c := range []struct {
		withheld       string
		once, resident string
	}{{api.TaskVariable, "3\n", "3\n"}, {api.JobVariable, api.Withheld + "\n", "-1\n"}} {
		once, resident := shell(`printenv TESS_"JOB" >out`), staying(m, "echo $job$TESS_JOB >out")
		once.Program.Outputs, resident.Inputs = []string{"out"}, resident.Inputs[:1]
		once.Withheld, resident.Withheld = []string{c.withheld}, []string{c.withheld}
		m.run(once).gives(map[string]string{"out": c.once})
		m.run(resident).gives(map[string]string{"out": c.resident})
	}
}

package plan

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"example.org/tess/api"
)

// ThreadVariables tell libraries how many cores to use.
func ThreadVariables() []string {
	return []string{
		"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMEXPR_NUM_THREADS", "NUMBA_NUM_THREADS",
		"JULIA_NUM_THREADS", "RAYON_NUM_THREADS", "ROOT_MAX_THREADS", "GOMAXPROCS",
	}
}

// Environment returns all that a program sees, except the sandbox's HOME and TMPDIR. Later entries win.
func Environment(b *api.Binding) []string {
	cores := fmt.Sprint(max(b.GetNeeds().GetResources().GetCores(), 1))
	env := []string{"PATH=/usr/local/bin:/usr/bin:/bin"}
	for _, name := range ThreadVariables() {
		env = append(env, name+"="+cores)
	}
	if host, err := os.Hostname(); err == nil && b.GetProgram().Streaming() == api.StreamAs_STREAM_AS_ROOT {
		// Or XRootD's client asks DNS for it at each start, and a lost answer holds the program up where the pilot cannot see that.
		env = append(env, "XRDNET_IDENTITY="+host)
	}
	own := b.GetProgram().GetEnv()
	for _, name := range slices.Sorted(maps.Keys(own)) {
		env = append(env, name+"="+own[name])
	}
	id := b.GetId()
	env = append(env, "TESS_CORES="+cores, fmt.Sprint("TESS_TASK=", id.GetTask()),
		fmt.Sprint("TESS_JOB=", id.GetJob()), fmt.Sprint("TESS_PIECE=", id.GetPiece()), fmt.Sprint("TESS_ATTEMPT=", id.GetAttempt()))
	for i, setting := range env {
		if name, _, _ := strings.Cut(setting, "="); slices.Contains(b.GetWithheld(), name) {
			env[i] = name + "=" + api.Withheld
		}
	}
	return withSoftware(env, b)
}

// withSoftware adds the variables of a binding's software to env. The task's own win, except that the software comes first on PATH.
func withSoftware(env []string, b *api.Binding) []string {
	software := b.GetSoftware()
	if software == nil {
		return env
	}
	search := SoftwarePath(software)
	for _, setting := range slices.Backward(env) {
		if rest, ok := strings.CutPrefix(setting, "PATH="); ok {
			search += ":" + rest
			break
		}
	}
	var first []string
	for _, name := range slices.Sorted(maps.Keys(software.GetEnv())) {
		first = append(first, name+"="+software.GetEnv()[name])
	}
	return slices.Concat(first, env, []string{"PATH=" + search})
}

// SoftwarePath is what the software puts on PATH.
func SoftwarePath(s *api.Shown) string { return cmp.Or(s.GetEnv()["PATH"], s.GetPath()+"/bin") }

// ForResident leaves out the variables that would go stale in a program that outlives its attempt.
func ForResident(env []string) []string {
	return slices.DeleteFunc(slices.Clone(env), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return slices.Contains([]string{api.JobVariable, "TESS_PIECE", "TESS_ATTEMPT"}, name)
	})
}

// ResidentJob is the job's number as a program that stays up is told it, which is -1 if that is withheld.
func (p Plan) ResidentJob() int64 {
	if slices.Contains(p.b.GetWithheld(), api.JobVariable) {
		return -1
	}
	return int64(p.b.GetId().GetJob())
}

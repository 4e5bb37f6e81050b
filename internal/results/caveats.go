package results

import (
	"cmp"
	"fmt"

	"example.org/tess/api"
)

// CountedCopies tells of inputs with the same bytes that are separate files, and so were all counted.
func CountedCopies(lineage *api.Lineage) (sentences []string) {
	if equal := lineage.GetEqualInputs(); len(equal) > 0 && equal[0].GetCopies() {
		return []string{equal[0].Describe() + "; they are copies, and each has been counted"}
	}
	return nil
}

// MixedCode tells of each task in a chain whose outputs were not all made with the same files.
func MixedCode(lineage *api.Lineage) (sentences []string) {
	first := map[uint64]*api.Code{}
	for _, code := range lineage.GetCode() {
		task, jobs := cmp.Or(code.GetRetryOf(), code.GetTask()), fmt.Sprint(code.GetCommitted(), " jobs")
		if code.GetCommitted() == 1 {
			jobs = "1 job"
		}
		if first[task] = cmp.Or(first[task], code); first[task].GetSent() != code.GetSent() {
			sentences = append(sentences, fmt.Sprintf("%s of task %d ran other files than the rest, those of retry %d.", jobs, task, code.GetTask()))
		}
	}
	return sentences
}

package queue

// Merged reads the task whose outputs a merge merges, with its retries.
func (v *View) Merged() (Chain, error) { return ReadChain(v.r, v.Info.GetSources()[0]) }

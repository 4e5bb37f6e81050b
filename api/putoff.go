package api

import "slices"

// PutOff lists in order the failing files that are marked so.
func (r *TellRequest) PutOff() (files []uint64) {
	for _, f := range r.GetFailing() {
		if f.GetPutOff() {
			files = append(files, f.GetFile())
		}
	}
	slices.Sort(files)
	return files
}

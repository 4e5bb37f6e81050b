package api

// Bytes is how much of their inputs, which have the given sizes, the steps from first up to end stand for.
// An empty input counts as one byte, and so does each step of a job that has no inputs.
func (s Steps) Bytes(sizes []int64, first, end int) (bytes float64) {
	if s.inputs == 0 {
		return float64(max(end-first, 0))
	}
	from, to := s.Inputs(first, min(end, s.Count()))
	for i := from; i < to; i++ {
		a, b := s.Reading(i)
		bytes += float64(max(sizes[i], 1)) * float64(min(b, end)-max(a, first)) / float64(b-a)
	}
	return bytes
}

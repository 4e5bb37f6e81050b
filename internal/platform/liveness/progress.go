package liveness

// Progress is a writer that only tells of each write, for an io.TeeReader.
type Progress func()

func (tell Progress) Write(p []byte) (int, error) {
	tell()
	return len(p), nil
}

package split

import (
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/units"
)

// CheckSoftware refuses software that no job could be shown.
func CheckSoftware(s *api.SoftwareInfo) error {
	const maxSize = 64 << 10 // every binding carries it
	if CheckDatasetName(s.GetName()) != nil {
		return invalid("%.200q cannot name software: use up to %d letters, digits and _ . : + = -", s.GetName(), maxName)
	}
	if err := api.CheckOtherPath(s, s.GetOtherPath()); err != nil && s.GetOtherPath() != "" {
		return invalid("%v", err)
	}
	if err := api.CheckSoftwarePaths(s.GetPath(), s.GetPythonPath()); err != nil {
		return invalid("%v", err)
	}
	if proto.Size(s) > maxSize || len(s.GetArch()) > 20 {
		return invalid("the software's variables take more than %s", units.Size(maxSize))
	}
	return checkEnv(s.GetEnv())
}

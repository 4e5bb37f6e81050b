package cli

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/tess/internal/platform/localpath"
)

// The help says which flags and arguments are paths on this machine, so a new one is checked without a word more.

// namesPath reports whether a placeholder in the help stands for a path.
func namesPath(placeholder string) bool {
	return slices.Contains([]string{"dir", "file", "folder", "path"}, strings.ToLower(strings.Trim(placeholder, "[].")))
}

// refuseURLs refuses a command line that has a URL where a path belongs. Otherwise it would write a folder named "root:".
func refuseURLs(cmd *cobra.Command, args []string) (err error) {
	var paths []string
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if placeholder, _ := pflag.UnquoteUsage(flag); !namesPath(placeholder) {
			return
		}
		switch value := valueOf(flag).(type) {
		case pflag.SliceValue:
			paths = append(paths, value.GetSlice()...)
		case *list:
			paths = append(paths, *value...)
		default:
			paths = append(paths, value.String())
		}
	})
	usage, _, _ := strings.Cut(cmd.Use, " -")
	placeholders := strings.Fields(usage)[1:]
	inArchive := cmd.CommandPath() == "tess cat" || cmd.CommandPath() == "tess dataset add"
	for i, arg := range args {
		if !inArchive && len(placeholders) > 0 && namesPath(placeholders[min(i, len(placeholders)-1)]) {
			paths = append(paths, arg)
		}
	}
	for _, path := range paths {
		err = cmp.Or(err, localpath.Check(path))
	}
	return err
}

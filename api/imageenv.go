package api

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
)

// Apptainer sets variables with a shell script, which stops at the first name that is not a shell's. It keeps some names to itself.
var (
	shellName    = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)
	apptainerOwn = regexp.MustCompile(`^(HOME|UID|EUID|GID|IFS|OPTIND|PWD|PREPEND_PATH|APPEND_PATH)$`)
)

// CheckImageEnv refuses variables that a program in an image would not get.
func CheckImageEnv(env map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(env)) {
		if !shellName.MatchString(name) || apptainerOwn.MatchString(name) {
			return fmt.Errorf("the variable %q cannot be set in an image: rename it, or start the command with env %s=VALUE", name, name)
		}
	}
	return nil
}

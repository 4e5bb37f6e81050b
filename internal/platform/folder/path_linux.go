package folder

import (
	"fmt"
	"os"
)

func pathTo(dir *os.File) string { return fmt.Sprint("/proc/self/fd/", dir.Fd()) }

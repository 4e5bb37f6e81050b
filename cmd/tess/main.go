// Command tess is the grid's one binary: the physicist's commands, the operator's, and every role.
package main

import (
	"os"

	"example.org/tess/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }

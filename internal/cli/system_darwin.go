package cli

import "github.com/spf13/cobra"

// opener shows a file in the program that the desktop has for it.
const opener = "open"

// addLinuxCommands has the commands that would run servers or jobs on this machine say why they cannot.
func addLinuxCommands(add func(group string, commands ...*cobra.Command)) {
	for group, names := range map[string][]string{
		groupWork:    {"run-local", "demo"},
		groupOperate: {"up", "down"},
		groupRoles:   {"matchmaker", "relay", "cache", "site-cache", "origin", "store", "pilot", "factory", "gateway"},
	} {
		for _, name := range names {
			add(group, &cobra.Command{Use: name, Short: "Needs Linux", DisableFlagParsing: true, RunE: func(*cobra.Command, []string) error {
				return usagef("%s needs Linux, where tess runs its servers and jobs; from a Mac you can use a grid that runs elsewhere", name)
			}})
		}
	}
}

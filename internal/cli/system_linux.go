package cli

import "github.com/spf13/cobra"

// opener shows a file in the program that the desktop has for it.
const opener = "xdg-open"

// addLinuxCommands adds the commands that run servers or jobs on this machine.
func addLinuxCommands(add func(group string, commands ...*cobra.Command)) {
	add(groupWork, newRunLocalCommand(), newServeInputsCommand(), newGetSentCommand(), newDemoCommand(), newDemoJobCommand())
	add(groupOperate, newUpCommand(), newDownCommand())
	add(groupRoles, newMatchmakerCommand(), newRelayCommand(), newCacheCommand(), newSiteCacheCommand(), newOriginCommand(), newStoreCommand(),
		newPilotCommand(), newFactoryCommand(), newGatewayCommand())
}

package cli

import "github.com/spf13/cobra"

// registerCompletions makes the shell complete paths only where a command takes one, and
// the values of enumerated flags.
func registerCompletions(root *cobra.Command) {
	registerValues(root, "output", "text", "json", "csv")
	var register func(command *cobra.Command)
	register = func(command *cobra.Command) {
		switch command.Name() {
		case "backup", "restore":
			command.ValidArgsFunction = cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
		case "import":
		case "server":
			registerValues(command, "log-level", "debug", "info", "warn", "error")
			fallthrough
		default:
			command.ValidArgsFunction = cobra.NoFileCompletions
		}
		for _, subcommand := range command.Commands() {
			register(subcommand)
		}
	}
	for _, command := range root.Commands() {
		register(command)
	}
}

func registerValues(command *cobra.Command, flag string, values ...string) {
	if err := command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)); err != nil {
		panic(err) // The flag does not exist.
	}
}

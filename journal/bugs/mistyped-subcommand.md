# A mistyped subcommand exited with 0

- **Found by** an independent tester (a model). `kvbridge identity rest` printed the help and succeeded. So did `kvbridge migrate cutover`.
- **Cause.** Cobra validates no arguments of a command that has no run function.
- **Fix.** Every command group gets one, which prints the help, and takes no arguments.
- **Test.** `TestMistypedSubcommandFails`.

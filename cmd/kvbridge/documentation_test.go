package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// invocationPattern matches a command line in a code span, or at the start of a line of a code block.
	invocationPattern = regexp.MustCompile("(?m)(?:`|^[ $]*(?:bin/)?)kvbridge ([a-z][^`#|\n]*)")
	codeBlockPattern  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern   = regexp.MustCompile("`[^`\n]+`")
	flagPattern       = regexp.MustCompile(` --([a-z][a-z-]*)`)
)

func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	pages, err := filepath.Glob("../../docs/*/*.md")
	require.NoError(t, err)
	invocationCount := 0
	for _, page := range append(pages, "../../README.md") {
		content, err := os.ReadFile(page)
		require.NoError(t, err)
		text := strings.ReplaceAll(string(content), "\\\n", " ")
		code := append(codeBlockPattern.FindAllString(text, -1), codeSpanPattern.FindAllString(codeBlockPattern.ReplaceAllString(text, ""), -1)...)
		for _, match := range invocationPattern.FindAllStringSubmatch(strings.Join(code, "\n"), -1) {
			invocationCount++
			command, _, err := rootCommand.Find(strings.Fields(match[1]))
			if !assert.True(t, err == nil && command != rootCommand, "%s: unknown command in %q", page, match[0]) {
				continue
			}
			for _, flag := range flagPattern.FindAllStringSubmatch(match[1], -1) {
				assert.True(t, flag[1] == "help" || command.Flag(flag[1]) != nil, "%s: unknown flag --%s in %q", page, flag[1], match[0])
			}
		}
	}
	require.Greater(t, invocationCount, len(pages))
}

func TestEveryCommandHasAHelpGroup(t *testing.T) {
	assignHelpGroups(rootCommand)
	for _, command := range rootCommand.Commands() {
		assert.Equal(t, command.Name() == "version", command.GroupID == "", command.Name())
	}
}

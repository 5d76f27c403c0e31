// Package docs tests the pages that the release archive holds.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// punctuationPattern matches what GitHub removes from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readArchiveContents returns every path that scripts/release.sh copies, with the
// text outside code blocks for a Markdown page.
func readArchiveContents(t *testing.T) map[string]string {
	repository := os.DirFS("../..")
	roots, err := fs.ReadFile(repository, "scripts/archive-contents.txt")
	require.NoError(t, err)
	contents := map[string]string{}
	for root := range strings.FieldsSeq(string(roots)) {
		require.NoError(t, fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			var text []byte
			if err == nil && path.Ext(name) == ".md" {
				text, err = fs.ReadFile(repository, name)
			}
			contents[name] = codeBlockPattern.ReplaceAllString(string(text), "")
			return err
		}))
	}
	return contents
}

func listAnchors(text string) (anchors []string) {
	repeatCounts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		if repeatCounts[anchor]++; repeatCounts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, repeatCounts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

func TestEveryLinkWorksInTheReleaseArchive(t *testing.T) {
	contents := readArchiveContents(t)
	linkedPaths := map[string]bool{}
	for name, text := range contents {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			if strings.Contains(match[1], "://") {
				continue
			}
			target, anchor, hasAnchor := strings.Cut(match[1], "#")
			if target = path.Join(path.Dir(name), target); strings.HasPrefix(match[1], "#") {
				target = name
			}
			targetText, exists := contents[target]
			if assert.True(t, exists, "%s links to %s, which is not in the archive", name, target) && hasAnchor {
				assert.Contains(t, listAnchors(targetText), anchor, "%s links to %s", name, match[1])
			}
			linkedPaths[target] = linkedPaths[target] || name == "README.md"
		}
	}
	for name := range contents {
		assert.True(t, path.Dir(name) != "docs" || linkedPaths[name], "README.md has no link to %s", name)
	}
}

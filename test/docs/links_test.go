// Package docs tests the links of the manual and the journal, and the names of tests in the manual.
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
	codeBlockPattern    = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern     = regexp.MustCompile("`[^`\n]*`")
	linkPattern         = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	testNamePattern     = regexp.MustCompile("`(Test[A-Z]\\w*)`")
	testFunctionPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	// punctuationPattern matches what GitHub removes from a heading to form its anchor.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

var repository = os.DirFS("../..")

// readContents returns every path under roots, with the text outside code blocks for a Markdown page.
func readContents(t *testing.T, roots ...string) map[string]string {
	contents := map[string]string{}
	for _, root := range roots {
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

// listArchiveRoots returns the paths that scripts/release.sh copies.
func listArchiveRoots(t *testing.T) []string {
	roots, err := fs.ReadFile(repository, "scripts/archive-contents.txt")
	require.NoError(t, err)
	return strings.Fields(string(roots))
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

// listLinks returns the relative links of the page name, as paths from the repository's root
// with an optional anchor.
func listLinks(name, text string) (links []string) {
	for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
		if strings.HasPrefix(match[1], "#") {
			links = append(links, name+match[1])
		} else if !strings.Contains(match[1], "://") {
			links = append(links, path.Join(path.Dir(name), match[1]))
		}
	}
	return links
}

func assertLinksResolve(t *testing.T, pages, targets map[string]string) {
	for name, text := range pages {
		for _, link := range listLinks(name, text) {
			target, anchor, hasAnchor := strings.Cut(link, "#")
			targetText, exists := targets[target]
			if assert.True(t, exists, "%s links to %s, which is missing or not in the release archive", name, target) && hasAnchor {
				assert.Contains(t, listAnchors(targetText), anchor, "%s links to %s", name, link)
			}
		}
	}
}

// scripts/release.sh turns the links to the journal into text.
func TestEveryLinkWorksInTheReleaseArchive(t *testing.T) {
	roots := listArchiveRoots(t)
	assertLinksResolve(t, readContents(t, roots...), readContents(t, append(roots, "journal")...))
}

func TestEveryLinkOfTheJournalAndTheExperimentsWorks(t *testing.T) {
	roots := []string{"journal", "experiments"}
	assertLinksResolve(t, readContents(t, roots...), readContents(t, append(roots, listArchiveRoots(t)...)...))
}

// The other tests of the manual read only docs/*/*.md.
func TestEveryPageIsInADirectoryOfDocs(t *testing.T) {
	for name := range readContents(t, "docs") {
		if path.Ext(name) == ".md" {
			assert.Equal(t, "docs", path.Dir(path.Dir(name)), name)
		}
	}
}

func TestEveryNamedTestExists(t *testing.T) {
	isDefined := map[string]bool{}
	for name := range readContents(t, "bench", "cmd", "internal", "test") {
		if strings.HasSuffix(name, "_test.go") {
			source, err := fs.ReadFile(repository, name)
			require.NoError(t, err)
			for _, match := range testFunctionPattern.FindAllSubmatch(source, -1) {
				isDefined[string(match[1])] = true
			}
		}
	}
	nameCount := 0
	for name, text := range readContents(t, "README.md", "docs") {
		for _, match := range testNamePattern.FindAllStringSubmatch(text, -1) {
			nameCount++
			assert.True(t, isDefined[match[1]], "%s names %s, which does not exist", name, match[1])
		}
	}
	require.Positive(t, nameCount)
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for pattern, index := range map[string]string{
		"docs/*/*.md":         "README.md",
		"journal/*.md":        "journal/README.md",
		"experiments/*.patch": "experiments/README.md",
	} {
		isLinked := map[string]bool{index: true}
		for _, link := range listLinks(index, readContents(t, index)[index]) {
			target, _, _ := strings.Cut(link, "#")
			isLinked[target] = true
		}
		names, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, names, pattern)
		for _, name := range names {
			assert.True(t, isLinked[name], "%s has no link to %s", index, name)
		}
	}
}

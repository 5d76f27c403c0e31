package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusPatternMatchesEachSupportedRelease(t *testing.T) {
	for release, progress := range map[string]string{
		"7.4": "State: running  Blocks: 1/2",
		"8.0": "State: running\n Blocks: 1/2 complete\n Files: 3",
	} {
		match := statusPattern.FindStringSubmatch("Tag: a  UID: 01  " + progress + "\n  URL: file:///backup  Version: 5\n")
		require.NotNil(t, match, release)
		require.Equal(t, []string{"a", progress, "running"}, match[1:], release)
	}
}

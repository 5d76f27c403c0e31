package mutation

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLevelsReportInvalidEntries(t *testing.T) {
	failedSubtest := regexp.MustCompile(`--- FAIL: Test\w+Bugs/(\w+)`)
	for _, test := range []struct {
		level, name      string
		expectedFailures []string
	}{
		{"", "TestQuickBugs", []string{"inapplicable"}},
		{quickLevel, "TestQuickBugs", []string{"inapplicable", "uncompilable", "undetected"}},
		{quickLevel, "TestSlowBugs", []string{"inapplicable", "uncompilable"}},
		{"1", "TestSlowBugs", []string{"inapplicable", "uncompilable", "undetected"}},
	} {
		command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "./testdata/example", "-run", test.name)
		command.Env = append(os.Environ(), levelVariable+"="+test.level)
		output, err := command.CombinedOutput()
		require.Error(t, err)
		var failures []string
		for _, match := range failedSubtest.FindAllSubmatch(output, -1) {
			failures = append(failures, string(match[1]))
		}
		require.ElementsMatch(t, test.expectedFailures, failures, "%s at level %q: %s", test.name, test.level, output)
	}
}

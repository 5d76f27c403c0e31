package comparison

import (
	"crypto/sha256"
	"encoding/base64"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	recordPath   = "testdata/tikv_answers.txt"
	recordHeader = `# Answers of TiKV v8.5.8 to the generated cases, written by "go test -run AnswersEqualRunningTiKV -record".
# A line has a family and a digest of four characters for each seed. Dots mark a known defect of TiKV.
time %s
`
	recordedCaseCount = 48
	omittedDigest     = "...."
)

func computeDigest(answer string) string {
	digest := sha256.Sum256([]byte(answer))
	return base64.StdEncoding.EncodeToString(digest[:3])
}

func TestAnswersEqualRecordedTiKV(t *testing.T) {
	content, err := os.ReadFile(recordPath)
	require.NoError(t, err)
	record := map[string]string{}
	for line := range strings.Lines(string(content)) {
		name, digests, _ := strings.Cut(strings.TrimSpace(line), " ")
		record[name] = digests
	}
	recordingTime, err := time.Parse(time.RFC3339, record["time"])
	require.NoError(t, err)
	// A cast from TIME to DATETIME uses the current date, so the virtual clock moves to that of the recording.
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(recordingTime))
		for _, family := range listFamilies() {
			require.NotEmpty(t, strings.Trim(record[family], "."), "no recorded answer for %s", family)
			for seed, digest := range slices.Collect(slices.Chunk([]byte(record[family]), len(omittedDigest))) {
				c := generateCase(family, seed)
				if answer := c.describeAnswer(c.evaluateLocally()); string(digest) != omittedDigest && string(digest) != computeDigest(answer) {
					t.Errorf("%s\nTiKV's answer was not:\n%s", c.describeRequest(), answer)
					break
				}
			}
		}
	})
}

package reference

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/gogo/protobuf/proto"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/parvane/kvbridge/internal/verify/pddouble/tikvtest"
	"github.com/parvane/kvbridge/internal/verify/testcluster"
)

// scenarios holds the comparisons by name. Each file adds its own.
var scenarios = map[string]func(*session){}

// TestAnswersMatchTiKV runs each scenario on both engines.
func TestAnswersMatchTiKV(t *testing.T) {
	tikv := connectEngine(t, tikvtest.Start(t, "--cores", "4", "--cache-mib", "128", "--balance-leaders=false",
		"--tikv-setting", "resolved-ts.advance-ts-interval=1s").PDAddresses, true)
	kvbridge := connectEngine(t, testcluster.Start(t, testcluster.Options{}).PlacementAddresses(), false)
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			baseTS := tikv.getTimestamp(t)
			expected, actual := tikv.openSession(t, name, baseTS), kvbridge.openSession(t, name, baseTS)
			scenario(expected)
			scenario(actual)
			require.Len(t, actual.answers, len(expected.answers))
			for index, answer := range expected.answers {
				if other := actual.answers[index]; other != answer {
					t.Errorf("%s\nTiKV:     %.700s\nkvbridge: %.700s", answer.label, answer.text, other.text)
				}
			}
			t.Logf("compared %d answers", len(expected.answers))
		})
	}
}

type answer struct {
	label, text string
}

// replacements remove what differs between two TiKV clusters or builds.
var replacements = []struct {
	pattern *regexp.Regexp
	text    string
}{
	{regexp.MustCompile(`(\b\w*id:?|\bconf_ver:|\bversion:|\bregion|\bmine|!=|\]) ?\d+`), "$1 N"},
}

// formatAnswer returns the text of a response without its execution details, or of a transport error.
func formatAnswer(response proto.Message, err error) string {
	if err != nil {
		text := "transport error " + status.Code(err).String()
		if status.Code(err) == codes.InvalidArgument {
			text += ": " + status.Convert(err).Message()
		}
		return text
	}
	for _, name := range []string{"ExecDetails", "ExecDetailsV2"} {
		if field := reflect.ValueOf(response).Elem().FieldByName(name); field.IsValid() {
			field.SetZero()
		}
	}
	text := strings.TrimSpace(fmt.Sprint(response))
	for _, replacement := range replacements {
		text = replacement.pattern.ReplaceAllString(text, replacement.text)
	}
	return text
}

// recordText adds a value that must be equal on both engines.
func (s *session) recordText(label string, value any) {
	s.answers = append(s.answers, answer{label, fmt.Sprint(value)})
}

// compareAnswer sends request to the leader. Both engines must give the same answer.
func (s *session) compareAnswer(label string, request proto.Message) {
	s.recordText(fmt.Sprintf("%s: %T", label, request), formatAnswer(s.sendRequest(request)))
}

// checkDeviation verifies a difference that docs/reference/compatibility.md lists, with a regular expression for each engine.
func (s *session) checkDeviation(label, text, tikvPattern, kvbridgePattern string) {
	s.t.Helper()
	name, pattern := "kvbridge", kvbridgePattern
	if s.isTiKV {
		name, pattern = "TiKV", tikvPattern
	}
	if !regexp.MustCompile(pattern).MatchString(text) {
		s.t.Errorf("%s: %s answered %.500q, expected a match of %q", label, name, text, pattern)
	}
}

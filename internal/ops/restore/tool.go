package restore

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// Tool runs one of FoundationDB's programs, without a shell, and returns its standard output and error.
type Tool func(ctx context.Context, arguments ...string) (output string, err error)

// FindTool returns the program called name in PATH. It inherits the environment, which
// has FoundationDB's TLS settings and the paths of its blob credentials.
func FindTool(name string) (Tool, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return nil, fmt.Errorf("install FoundationDB's client package: %w", err)
	}
	return func(ctx context.Context, arguments ...string) (string, error) {
		output, err := exec.CommandContext(ctx, path, arguments...).CombinedOutput()
		return string(output), cmp.Or(ctx.Err(), err)
	}, nil
}

// escapeKey returns key in the \xNN notation of FoundationDB's programs, in which no byte is a separator.
func escapeKey(key string) string {
	var escaped strings.Builder
	for _, value := range []byte(key) {
		fmt.Fprintf(&escaped, `\x%02x`, value)
	}
	return escaped.String()
}

const redactedText = "REDACTED"

// credentialsPattern matches KEY:SECRET:TOKEN before the host of a backup URL, and the value of a header parameter.
// net/url cannot parse these URLs, because a secret may contain any character.
var credentialsPattern = regexp.MustCompile(`(?s)^([a-z0-9]+://)?(.*)@|(header=)([^&]*)`)

// splitCredentials returns backupURL without its credentials, and a replacer that removes them from any text.
func splitCredentials(backupURL string) (publicURL string, redactor *strings.Replacer) {
	if strings.HasPrefix(backupURL, "file://") {
		return backupURL, strings.NewReplacer()
	}
	var secrets, replacements []string
	for _, match := range credentialsPattern.FindAllStringSubmatch(backupURL, -1) {
		secrets = slices.AppendSeq(secrets, strings.FieldsFuncSeq(match[2]+match[4], func(r rune) bool { return r == ':' }))
	}
	// The replacer prefers earlier strings, and one secret can start with another.
	slices.SortFunc(secrets, func(a, b string) int { return len(b) - len(a) })
	for _, secret := range secrets {
		replacements = append(replacements, secret, redactedText)
	}
	return credentialsPattern.ReplaceAllString(backupURL, "${1}${3}"), strings.NewReplacer(replacements...)
}

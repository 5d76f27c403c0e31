package configfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

type options struct {
	listen, caPath                string
	addresses, allowedCommonNames []string
	cacheMiB                      uint32
	lease                         time.Duration
	isInsecure                    bool
}

func (o *options) newFlags() *pflag.FlagSet {
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags.String(FlagName, "", "")
	flags.StringVar(&o.listen, "listen", "default:1", "")
	flags.StringVar(&o.caPath, "ca-path", "", "")
	flags.StringSliceVar(&o.addresses, "pd", []string{"default:2"}, "")
	flags.StringSliceVar(&o.allowedCommonNames, "cert-allowed-cn", nil, "")
	flags.Uint32Var(&o.cacheMiB, "cache-mib", 1, "")
	flags.DurationVar(&o.lease, "lease", time.Second, "")
	flags.BoolVar(&o.isInsecure, "insecure", false, "")
	return flags
}

const validFile = `# An adapter.
listen = "a:1"
pd = ["b:1", "b:2"]
cache-mib = 2_048
lease = "1.5s"

[security]
ca-path = "ca.pem"
cert-allowed-cn = ["tidb"]
insecure = true
`

func applyText(t *testing.T, text string, arguments ...string) (options, error) {
	var parsed options
	flags, path := parsed.newFlags(), filepath.Join(t.TempDir(), "kvbridge.toml")
	require.NoError(t, flags.Parse(arguments))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	err := Apply(path, flags)
	return parsed, err
}

func TestSettingsApplyWithAnyLineEndingAndBOM(t *testing.T) {
	expected := options{"a:1", "ca.pem", []string{"b:1", "b:2"}, []string{"tidb"}, 2048, 1500 * time.Millisecond, true}
	for _, text := range []string{validFile, "\ufeff" + strings.ReplaceAll(validFile, "\n", "\r\n\r\n"), strings.TrimSpace(validFile)} {
		actual, err := applyText(t, text)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestFlagsTakePrecedence(t *testing.T) {
	actual, err := applyText(t, validFile, "--pd", "c:1", "--cache-mib", "3")
	require.NoError(t, err)
	require.Equal(t, []string{"c:1"}, actual.addresses)
	require.EqualValues(t, 3, actual.cacheMiB)
	require.Equal(t, "a:1", actual.listen)
}

func TestArrayElementsAreNotSplit(t *testing.T) {
	actual, err := applyText(t, `cert-allowed-cn = ["billing, production", 'the "quoted" name', ""]`)
	require.NoError(t, err)
	require.Equal(t, []string{"billing, production", `the "quoted" name`, ""}, actual.allowedCommonNames)

	actual, err = applyText(t, "pd = 'b:1,b:2'\ncert-allowed-cn = 'tidb'")
	require.NoError(t, err)
	require.Equal(t, []string{"b:1", "b:2"}, actual.addresses)
	require.Equal(t, []string{"tidb"}, actual.allowedCommonNames)
}

func TestArrayElementCanListSeveralAddresses(t *testing.T) {
	actual, err := applyText(t, `pd = ["b:1,b:2", "b:3"]`)
	require.NoError(t, err)
	require.Equal(t, []string{"b:1", "b:2", "b:3"}, actual.addresses)
}

func TestErrorNamesTheSetting(t *testing.T) {
	for text, expected := range map[string]string{
		`cache_mib = 1`:                            `unknown setting "cache_mib"`,
		`config = "other.toml"`:                    `unknown setting "config"`,
		"[server]\nlisten = 'a:1'":                 `unknown setting "server"`,
		"[security]\nlisten = 'a:1'":               `unknown setting "security.listen"`,
		"ca-path = 'a'\n[security]\nca-path = 'b'": `"ca-path" is both`,
		`cache-mib = -1`:                           `"cache-mib" is invalid`,
		`cache-mib = 1.5`:                          `"cache-mib" is invalid`,
		`lease = 3`:                                `"lease" is invalid, expected a duration`,
		`listen = 20160`:                           `"listen" is invalid`,
		`listen = ["a:1"]`:                         `"listen" is invalid`,
		`pd = [["a:1"]]`:                           `"pd" is invalid`,
		`cert-allowed-cn = "billing, production"`:  `"cert-allowed-cn" is invalid, expected an array`,
		`cert-allowed-cn = ""`:                     `"cert-allowed-cn" is invalid, expected an array`,
		`insecure = "maybe"`:                       `"insecure" is invalid`,
		"\nlisten = a:1":                           `line 2 (last key "listen")`,
		strings.Repeat("#", maxFileBytes+1):        "larger than",
	} {
		_, err := applyText(t, text)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzApply(f *testing.F) {
	f.Add([]byte(validFile))
	f.Fuzz(func(_ *testing.T, content []byte) { _ = applyContent(content, new(options).newFlags()) })
}

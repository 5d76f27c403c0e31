// Package configfile sets a command's flags from a TOML file.
//
// A setting has the name of its flag. The TLS settings may also stand in a
// [security] table, as in TiKV's configuration file.
package configfile

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
)

// FlagName is the flag that names the file. It is not a setting itself.
const FlagName = "config"

const (
	maxFileBytes  = 64 << 10
	securityTable = "security"
	// allowedNamesSetting is a list whose elements can contain commas.
	allowedNamesSetting = "cert-allowed-cn"
)

var securitySettings = []string{"ca-path", "cert-path", "key-path", allowedNamesSetting, "cert-metrics-cn", "insecure"}

// Apply sets each flag that the file at path names and the command line has not
// set. The error names every unknown or invalid setting, except that one of
// ignoredNames is skipped if it has no flag.
func Apply(path string, flags *pflag.FlagSet, ignoredNames ...string) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("--%s: %w", FlagName, err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err == nil {
		err = applyContent(content, flags, ignoredNames...)
	}
	if err != nil {
		return fmt.Errorf("--%s %s: %w", FlagName, path, err)
	}
	return nil
}

func applyContent(content []byte, flags *pflag.FlagSet, ignoredNames ...string) error {
	if len(content) > maxFileBytes {
		return fmt.Errorf("file is larger than %d bytes", maxFileBytes)
	}
	var settings map[string]any
	if err := toml.Unmarshal(content, &settings); err != nil {
		return err
	}
	problems := []error{mergeSecurityTable(settings)}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if flags.Lookup(name) != nil || !slices.Contains(ignoredNames, name) {
			problems = append(problems, applySetting(name, settings[name], flags))
		}
	}
	return errors.Join(problems...)
}

// mergeSecurityTable moves the settings of the [security] table to the top level.
func mergeSecurityTable(settings map[string]any) (err error) {
	table, isTable := settings[securityTable].(map[string]any)
	if !isTable {
		return nil
	}
	delete(settings, securityTable)
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if !slices.Contains(securitySettings, name) {
			err = errors.Join(err, fmt.Errorf("unknown setting %q: [%s] holds only %s, and other settings go above it",
				securityTable+"."+name, securityTable, strings.Join(securitySettings, ", ")))
		} else if _, exists := settings[name]; exists {
			err = errors.Join(err, fmt.Errorf("setting %q is both at the top level and in [%s]", name, securityTable))
		} else {
			settings[name] = table[name]
		}
	}
	return err
}

func applySetting(name string, value any, flags *pflag.FlagSet) error {
	flag := flags.Lookup(name)
	if flag == nil || name == FlagName || name == "help" {
		return fmt.Errorf("unknown setting %q: settings have the names of this command's flags", name)
	}
	texts, err := formatValue(value, flag)
	if err == nil && !flag.Changed && len(texts) > 0 {
		if _, isArray := value.([]any); isArray && name == allowedNamesSetting {
			// Set would split each element at its commas.
			err = flag.Value.(pflag.SliceValue).Replace(texts)
		} else {
			for _, text := range texts {
				err = errors.Join(err, flag.Value.Set(text))
			}
		}
		flag.Changed = true
	}
	if err != nil {
		return fmt.Errorf("setting %q is invalid, expected %s: %w", name, describeType(flag), err)
	}
	return nil
}

// formatValue returns the elements of an array for a list flag, or else value as the one argument of flag.
func formatValue(value any, flag *pflag.Flag) (texts []string, err error) {
	if text, _ := value.(string); flag.Name == allowedNamesSetting && (value == "" || strings.Contains(text, ",")) {
		return nil, fmt.Errorf("the string %q can mean one name or a list of names", text)
	}
	elements, isArray := value.([]any)
	if _, isList := flag.Value.(pflag.SliceValue); !isArray || !isList {
		elements = []any{value}
	}
	for _, element := range elements {
		_, isString := element.(string)
		switch element.(type) {
		case string, int64, float64, bool:
			if isString || !strings.HasPrefix(flag.Value.Type(), "string") {
				texts = append(texts, fmt.Sprint(element))
				continue
			}
		}
		return nil, fmt.Errorf("got %v", value)
	}
	return texts, nil
}

func describeType(flag *pflag.Flag) string {
	switch typeName := flag.Value.Type(); typeName {
	case "stringSlice", "stringArray":
		return "an array of strings"
	case "duration":
		return `a duration such as "1.5s"`
	case "bool":
		return "true or false"
	default:
		return "a value of type " + typeName
	}
}

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const maxConfigSize = 1 << 20

// configKey identifies a value of the configuration file. table is empty for the top level.
type configKey struct{ table, name string }

func (k configKey) String() string { return strings.TrimPrefix(k.table+"."+k.name, ".") }

// configFile holds each value in the syntax of its flag.
type configFile map[configKey]string

// collectSettingNames returns the valid keys. The top level accepts every setting. A command that
// has settings of its own has a table, which accepts those and the global ones.
func collectSettingNames(root *cobra.Command) map[configKey]bool {
	keys := map[configKey]bool{}
	visitCommands(root, func(command *cobra.Command) {
		addKey := func(flag *pflag.Flag) {
			if isSetting(flag) {
				keys[configKey{"", flag.Name}] = true
				keys[configKey{getTableName(command), flag.Name}] = command != root
			}
		}
		hasOwnSettings := false
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) { hasOwnSettings = hasOwnSettings || isSetting(flag) })
		if hasOwnSettings {
			command.LocalFlags().VisitAll(addKey)
			root.PersistentFlags().VisitAll(addKey)
		}
	})
	return keys
}

func readConfigFile(path string, validKeys map[configKey]bool) (configFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxConfigSize+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxConfigSize {
		return nil, fmt.Errorf("larger than the limit of %d bytes", maxConfigSize)
	}
	return parseConfigFile(content, validKeys)
}

func parseConfigFile(content []byte, validKeys map[configKey]bool) (configFile, error) {
	var document map[string]any
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	if err := toml.Unmarshal(content, &document); err != nil {
		if decodeError, found := errors.AsType[*toml.DecodeError](err); found {
			line, column := decodeError.Position()
			lines := bytes.Split(content, []byte("\n"))
			// The quoted line shows invisible causes, such as a no-break space.
			return nil, fmt.Errorf("line %d, column %d, %.80q: %w (expected TOML in UTF-8)", line, column, lines[min(line, len(lines))-1], err)
		}
		return nil, err
	}
	file := configFile{}
	return file, file.addTable("", document, validKeys)
}

func (f configFile) addTable(table string, values map[string]any, validKeys map[configKey]bool) error {
	for _, spelling := range slices.Sorted(maps.Keys(values)) {
		key := configKey{table, strings.ToLower(strings.ReplaceAll(spelling, "_", "-"))}
		if nested, isTable := values[spelling].(map[string]any); isTable && table == "" {
			if !validKeys[configKey{key.name, "managers"}] {
				return fmt.Errorf("unknown table %q: expected manager or server", spelling)
			}
			if err := f.addTable(key.name, nested, validKeys); err != nil {
				return err
			}
			continue
		}
		if !validKeys[key] {
			return fmt.Errorf("unknown key %q", configKey{table, spelling})
		}
		if _, isDuplicate := f[key]; isDuplicate {
			return fmt.Errorf("key %q is set twice with different spellings", key)
		}
		value, err := formatConfigValue(values[spelling], key.name == "managers")
		if err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		f[key] = value
	}
	return nil
}

func formatConfigValue(value any, isListAllowed bool) (string, error) {
	switch value := value.(type) {
	case string:
		return strings.TrimSpace(value), nil
	case int64, float64, bool:
		return fmt.Sprint(value), nil
	case []any:
		if !isListAllowed {
			break
		}
		elements := make([]string, len(value))
		for index, element := range value {
			var err error
			if elements[index], err = formatConfigValue(element, false); err != nil {
				return "", err
			}
		}
		// The trailing separator makes an empty list a value, which validation then rejects.
		return strings.Join(elements, ",") + ",", nil
	}
	return "", fmt.Errorf("invalid value %v: expected a string, a number or a boolean", value)
}

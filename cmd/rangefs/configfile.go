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
	"github.com/pelletier/go-toml/v2/unstable"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const maxConfigSize = 1 << 20

// configKey identifies a value of the configuration file. table is empty for the top level.
type configKey struct{ table, name string }

func (k configKey) String() string { return strings.TrimPrefix(k.table+"."+k.name, ".") }

// configFile holds each value in the syntax of its flag.
type configFile map[configKey]string

// collectSettings returns a flag for each valid key. The top level accepts every setting. A command that
// has settings of its own has a table, which accepts those and the global ones.
func collectSettings(root *cobra.Command) map[configKey]*pflag.Flag {
	settings := map[configKey]*pflag.Flag{}
	visitCommands(root, func(command *cobra.Command) {
		addKey := func(flag *pflag.Flag) {
			if isSetting(flag) {
				if settings[configKey{"", flag.Name}] = flag; command != root {
					settings[configKey{getTableName(command), flag.Name}] = flag
				}
			}
		}
		hasOwnSettings := false
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) { hasOwnSettings = hasOwnSettings || isSetting(flag) })
		if hasOwnSettings {
			command.LocalFlags().VisitAll(addKey)
			root.PersistentFlags().VisitAll(addKey)
		}
	})
	return settings
}

func readConfigFile(path string, settings map[configKey]*pflag.Flag) (configFile, error) {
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
	return parseConfigFile(content, settings)
}

func parseConfigFile(content []byte, settings map[configKey]*pflag.Flag) (configFile, error) {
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
	clear(document)
	if err := toml.Unmarshal(quoteNumbers(content), &document); err != nil {
		return nil, err
	}
	file := configFile{}
	return file, file.addTable("", document, settings)
}

// quoteNumbers turns each number of a valid TOML document into a string of its text, so that a name such as 1.10 stays.
func quoteNumbers(content []byte) (quoted []byte) {
	var copiedSize uint32
	var visit func(node *unstable.Node)
	visit = func(node *unstable.Node) {
		if node.Kind == unstable.Integer || node.Kind == unstable.Float {
			quoted = fmt.Appendf(quoted, "%s'%s'", content[copiedSize:node.Raw.Offset], node.Data)
			copiedSize = node.Raw.Offset + node.Raw.Length
		}
		for children := node.Children(); children.Next(); {
			visit(children.Node())
		}
	}
	var parser unstable.Parser
	for parser.Reset(content); parser.NextExpression(); {
		visit(parser.Expression())
	}
	return append(quoted, content[copiedSize:]...)
}

func (f configFile) addTable(table string, values map[string]any, settings map[configKey]*pflag.Flag) error {
	for _, spelling := range slices.Sorted(maps.Keys(values)) {
		key := configKey{table, strings.ToLower(strings.ReplaceAll(spelling, "_", "-"))}
		if nested, isTable := values[spelling].(map[string]any); isTable && table == "" {
			if settings[configKey{key.name, "managers"}] == nil {
				return fmt.Errorf("unknown table %q: expected manager or server", spelling)
			}
			if err := f.addTable(key.name, nested, settings); err != nil {
				return err
			}
			continue
		}
		if settings[key] == nil {
			return fmt.Errorf("unknown key %q", configKey{table, spelling})
		}
		if _, isDuplicate := f[key]; isDuplicate {
			return fmt.Errorf("key %q is set twice with different spellings", key)
		}
		value, err := formatConfigValue(values[spelling], isListFlag(settings[key]))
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
	case bool:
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
		// The trailing separator makes an empty list a value, which validation may reject.
		return strings.Join(elements, ",") + ",", nil
	}
	return "", fmt.Errorf("invalid value %v: expected a string, a number or a boolean", value)
}

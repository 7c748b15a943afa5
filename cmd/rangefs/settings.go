package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A setting is a flag that an environment variable or the configuration file can also set, in that
// order of precedence after the command line. The global flags and the daemons' flags are settings.
const settingAnnotation = "rangefs-setting"

// markSettings makes every flag that is currently in flags a setting.
func markSettings(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) { _ = flags.SetAnnotation(flag.Name, settingAnnotation, []string{}) })
}

func isSetting(flag *pflag.Flag) bool {
	_, found := flag.Annotations[settingAnnotation]
	return found
}

func getEnvironmentName(flagName string) string {
	return "RANGEFS_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// resolveSettings gives a value to each setting of command that the command line does not set.
func (o *globalOptions) resolveSettings(command *cobra.Command, _ []string) error {
	var file configFile
	path := cmp.Or(o.configPath, os.Getenv(getEnvironmentName("config")))
	if path != "" {
		var err error
		if file, err = readConfigFile(path, collectSettings(command.Root())); err != nil {
			return fmt.Errorf("configuration file %q: %w", path, err)
		}
	}
	o.hasTopLevelDataDirectory = file[configKey{"", "data-dir"}] != ""
	var failure error
	flags := command.Flags()
	flags.VisitAll(func(flag *pflag.Flag) {
		if !isSetting(flag) || flag.Changed || failure != nil {
			return
		}
		source := getEnvironmentName(flag.Name)
		value := strings.TrimSpace(os.Getenv(source))
		if value == "" {
			source = fmt.Sprintf("configuration file %q", path)
			// An empty value in a table restores the default.
			var isInTable bool
			if value, isInTable = file[configKey{getTableName(command), flag.Name}]; !isInTable {
				value = file[configKey{"", flag.Name}]
			}
		}
		if flag.Value.Type() == "bool" {
			value = strings.ToLower(value)
		}
		if value != "" {
			if err := flags.Set(flag.Name, value); err != nil {
				failure = fmt.Errorf("%s: %w", source, err)
			}
		}
	})
	return cmp.Or(failure, o.validateSettings())
}

func (o *globalOptions) validateSettings() error {
	if o.timeout <= 0 {
		return fmt.Errorf("--timeout is %s: expected a positive duration", o.timeout)
	}
	o.managers = strings.Fields(strings.ToLower(strings.Join(o.managers, " ")))
	if len(o.managers) == 0 {
		return errors.New("--managers is empty: expected HOST:PORT addresses")
	}
	for _, address := range o.managers {
		if err := validateAddress("--managers", address); err != nil {
			return err
		}
	}
	return nil
}

func validateAddress(parameter, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return newUsageError("invalid address %q in %s: expected HOST:PORT", address, parameter)
	}
	return nil
}

// getTableName returns the table of the configuration file that applies to command: its first word.
func getTableName(command *cobra.Command) string {
	for command.HasParent() && command.Parent().HasParent() {
		command = command.Parent()
	}
	return command.Name()
}

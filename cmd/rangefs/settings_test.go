package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

const sampleConfig = `managers = ["a:1", "b:2"]
timeout = "5s"
listen = "top:1"
data-dir = "/data"

[server]
listen = "server:1"
insecure = true
wal-max-size = "1MiB"

[manager]
repair-delay = "2m"
`

// resolveFlags returns the flags that have a value after commandLine was parsed with config.
func resolveFlags(t *testing.T, config, commandLine string) (map[string]string, error) {
	path := filepath.Join(t.TempDir(), "rangefs.toml")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o644))
	console, _, _ := newBufferConsole()
	root := newRootCommand(&globalOptions{console: console})
	visitCommands(root, func(command *cobra.Command) { command.RunE = func(*cobra.Command, []string) error { return nil } })
	root.SetArgs(append(strings.Fields(commandLine), "--config", path))
	command, err := root.ExecuteC()
	values := map[string]string{}
	command.Flags().Visit(func(flag *pflag.Flag) { values[flag.Name] = flag.Value.String() })
	delete(values, "config")
	return values, err
}

func TestConfigurationFileVariantsGiveTheSameSettings(t *testing.T) {
	for name, config := range map[string]string{
		"clean":           sampleConfig,
		"CRLF":            strings.ReplaceAll(sampleConfig, "\n", "\r\n"),
		"byte order mark": "\uFEFF" + sampleConfig,
		"blank lines":     "\n \n" + strings.ReplaceAll(sampleConfig, "\n", " \n\t\n"),
		"letter case":     strings.NewReplacer("[server]", "[Server]", "data-dir", "DATA_DIR", "a:1", "A:1").Replace(sampleConfig),
		"strings":         strings.NewReplacer(`["a:1", "b:2"]`, `"a:1,b:2"`, "true", `"True"`, `"1MiB"`, "1_048_576").Replace(sampleConfig),
	} {
		values, err := resolveFlags(t, config, "server run")
		require.NoError(t, err, name)
		require.Equal(t, map[string]string{"managers": "[a:1,b:2]", "timeout": "5s", "listen": "server:1", "data-dir": "/data",
			"insecure": "true", "wal-max-size": "1048576"}, values, name)
	}
}

func TestValuesAreReadAsTyped(t *testing.T) {
	const server, manager = "server run --listen a:1 --data-dir d", "manager run --listen a:1 --data-dir d"
	for _, test := range []struct{ commandLine, config, name, expected string }{
		{server, "zone = 1.10", "zone", "1.10"},
		{server, "server = {host = 0x10, name = 1_0, zone = 1e3} # 2", "host", "0x10"},
		{server, "zone = 'a'\n[server]\nzone = \"\"", "zone", ""},
		{server, "memory-limit = 68_719_476_736", "memory-limit", "68719476736"},
		{server, "wal-max-size = '64B'", "wal-max-size", "64"},
		{server + " --wal-max-size 0100000", "", "wal-max-size", "100000"},
		{server, `managers = "a:1\r\nb:2\r\n"`, "managers", "[a:1,b:2]"},
		{manager, `lost-servers = ["meta04", 1.10]`, "lost-servers", "[meta04,1.10]"},
		{manager, `lost-servers = "meta04, meta05,"`, "lost-servers", "[meta04,meta05]"},
		{manager, `rebuild-from = ["a:1", "b:2"]`, "rebuild-from", "[a:1,b:2]"},
		{manager, `overflow-factor = "010"`, "overflow-factor", "10"},
		{"fs create a --inode-quota 010000", "", "inode-quota", "10000"},
		{"fs create a --inode-quota 000", "", "inode-quota", "0"},
		{"cert init a --days 090", "", "days", "90"},
	} {
		values, err := resolveFlags(t, test.config, test.commandLine)
		require.NoError(t, err, test)
		require.Equal(t, test.expected, values[test.name], test)
	}
	for config, cause := range map[string]string{
		"memory-limit = 64":     "expected a unit, such as 64MiB",
		"memory-limit = 262144": "expected a unit",
		"memory-limit = 1.5":    "expected a unit",
		"snapshot-rate = 200":   "expected a unit",
	} {
		_, err := resolveFlags(t, config, server)
		require.ErrorContains(t, err, cause, config)
	}
}

func TestSettingsPrecedence(t *testing.T) {
	t.Setenv("RANGEFS_TIMEOUT", "7s")
	t.Setenv("RANGEFS_MANAGERS", "c:3, d:4\r\n")
	t.Setenv("RANGEFS_DATA_DIR", "/environment")
	values, err := resolveFlags(t, sampleConfig, "manager run --data-dir /flag")
	require.NoError(t, err)
	require.Equal(t, map[string]string{"managers": "[c:3,d:4]", "timeout": "7s", "listen": "top:1", "data-dir": "/flag", "repair-delay": "2m0s"}, values)

	t.Setenv("RANGEFS_YES", "true")
	values, err = resolveFlags(t, sampleConfig, "fs delete name")
	require.NoError(t, err)
	require.NotContains(t, values, "yes", "only settings come from the environment")

	t.Setenv("RANGEFS_TIMEOUT", "soon")
	_, err = resolveFlags(t, sampleConfig, "version")
	require.ErrorContains(t, err, `RANGEFS_TIMEOUT: invalid argument "soon"`)
}

func TestConfigurationErrorsNameTheCause(t *testing.T) {
	for config, cause := range map[string]string{
		`manegers = "a:1"`:                   `unknown key "manegers"`,
		"[manager]\nzone = \"a\"":            `unknown key "manager.zone"`,
		"[server.inner]\nzone = \"a\"":       `unknown key "server.inner"`,
		"[client]":                           `unknown table "client"`,
		"yes = true":                         `unknown key "yes"`,
		"data-dir = \"a\"\nData_Dir = \"b\"": `key "data-dir" is set twice`,
		"\ntimeout = 5s":                     "line 2",
		"zone =\u00a0'a'":                    `"zone =\u00a0'a'"`,
		"timeout = 5":                        "missing unit",
		"zone = [1]":                         `key "zone"`,
		"managers = []":                      "--managers is empty",
		`managers = "a:1;b:2"`:               `invalid address "a:1;b:2"`,
		"\xff\xfez\x00":                      "UTF-8",
		strings.Repeat("\n", 2<<20):          "larger than the limit",
	} {
		_, err := resolveFlags(t, config, "version")
		require.ErrorContains(t, err, cause, "%.40q", config)
	}
}

func FuzzParseConfigFile(f *testing.F) {
	f.Add([]byte(sampleConfig))
	console, _, _ := newBufferConsole()
	settings := collectSettings(newRootCommand(&globalOptions{console: console}))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, _ := parseConfigFile(content, settings)
		for key := range file {
			require.NotNil(t, settings[key], "accepted key %q", key)
		}
	})
}

# Settings as operators type them

## Problem

`memory-limit = 64` was 64 bytes, `--inode-quota 010000` was 4096, `zone = 1.10` was `1.1`, and `lost-servers` refused an array and kept
spaces. While fixing those we found three more: pflag reads only the first line of a list, an empty string in `[server]` did not override the
top level, and every `errors.Join` printed a literal `\n`.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| A size without a unit | Refuse all: breaks `memory-limit = 68719476736`, which is documented. Guess MiB: silent. | Refuse below 64 KiB, and a memory limit below 64 MiB, which catches a count of MiB. |
| Leading zeros | Refuse; read as decimal | Decimal. Nobody writes a quota in octal, and `--mode` is a string. |
| An unquoted name | Refuse numbers: `zone = 1` would stop a daemon at its upgrade. Refuse floats: `0x10` and `1_0` still change. | Keep the text of every number. Each flag then parses it as it would on the command line. |
| Where | In each flag's definition | One pass over all flags, so a new flag cannot miss it. |

Of 28 mechanical variants of a sample file (line ends, quotes, spaces, letter case), none was misread. Three are refused with their line:
CR as the only line end, a Markdown fence and a no-break space.

## Restart after a crash

The units excluded exit code 2 as a configuration error, but Go exits with 2 after a panic or a fatal error too.

| Option | Verdict |
|---|---|
| Another code for the daemons' usage errors | Changes a documented exit code. |
| `GOTRACEBACK=crash` | Ends with SIGABRT, but a core dump of a large server delays its restart. |
| **Exclude nothing** | Chosen. A bad configuration costs one log line every 2 s, and the daemon starts as soon as it is corrected. |

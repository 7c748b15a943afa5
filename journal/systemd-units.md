# The systemd units

## Problem

The units had only been read. They were run under systemd 252 in five `systemd-nspawn` containers, each with Debian 12 and its own network namespace,
following `docs/deployment.md` and `docs/operations.md`: a TLS cluster, a rolling upgrade under `bench`, a drain, a reboot, a restored old data
directory, the replacement and the rebuild of managers, the recovery of a partition, an fstab mount, Prometheus, and the removal of the package.

## What failed

| Observation | Cause | Change |
|---|---|---|
| After its configuration was corrected, `systemctl start` was refused. | Restarts every 2 s had used up the default of five starts in 10 s. The same limit could have kept a node down after a passing failure. | `StartLimitIntervalSec=0`. A removed node now restarts until its unit is disabled. |
| A machine that had run the shipped configuration did not join. | Its data belonged to the trial cluster, and the error named two ids but no action. | The error names `--data-dir`. |
| The log and `status` showed different cluster ids. | One was decimal. | Both are hexadecimal. |
| After the documented rebuild, the manager ran without its tmpfs counter. | The command had run as root. systemd corrects the owner of the state directory, but not of `/dev/shm`. | The command runs as `rangefs`. |

## Hardening

| Option | Verdict |
|---|---|
| `PrivateDevices`, `PrivateTmp`, `ProtectSystem=strict` | Not tried. The counter must outlive the process in `/dev/shm`, and `data-dir` may be on any device. |
| `SystemCallFilter=@system-service`, `MemoryDenyWriteExecute` and four smaller ones | Added. `systemd-analyze security` fell from 4.4 to 2.4, and the rolling upgrade to these units had no client error. The filter's cost per system call was not measured. |

The counter survives `systemctl restart`: a server that was started on an earlier copy of its directory quarantined it. `MemoryMax=` was not tested,
because the containers had no memory controller.

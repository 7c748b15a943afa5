#!/bin/sh
# Starts and restarts no daemon: an upgrade must restart the machines one at a time.
set -e
# updatedb would list every mounted file system each night, from every machine. The trigger covers its later installation.
if [ "$1" = configure ] || [ "$1" = triggered ]; then
	configuration="${DPKG_ROOT:-}/etc/updatedb.conf"
	if [ -f "$configuration" ] && ! grep -qi '^[[:space:]]*PRUNEFS.*fuse\.rangefs' "$configuration"; then
		if grep -q '^[[:space:]]*PRUNEFS[[:space:]]*=' "$configuration"; then
			sed -i --follow-symlinks 's/^[[:space:]]*PRUNEFS[[:space:]]*=[[:space:]]*"/&fuse.rangefs /' "$configuration"
		else
			printf '\nPRUNEFS="fuse.rangefs"\n' >>"$configuration"
		fi
	fi
fi
if [ "$1" = configure ]; then
	getent passwd rangefs >/dev/null ||
		useradd --system --user-group --home-dir /var/lib/rangefs --no-create-home --shell /usr/sbin/nologin rangefs
	if [ -d /run/systemd/system ]; then
		systemctl daemon-reload
	fi
fi

#!/bin/sh
# Starts and restarts no daemon: an upgrade must restart the machines one at a time.
set -e
if [ "$1" = configure ]; then
	getent passwd rangefs >/dev/null ||
		useradd --system --user-group --home-dir /var/lib/rangefs --no-create-home --shell /usr/sbin/nologin rangefs
	if [ -d /run/systemd/system ]; then
		systemctl daemon-reload
	fi
fi

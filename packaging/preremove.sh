#!/bin/sh
# The data in /var/lib/rangefs and its owner stay, even after a purge.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl disable --now rangefs-server.service rangefs-manager.service
fi

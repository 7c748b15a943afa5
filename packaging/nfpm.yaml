# build-deb.sh prepares dist/staging and runs nfpm in the repository's root.
name: rangefs
arch: ${GOARCH}
platform: linux
version: ${VERSION}
version_schema: none
section: admin
priority: optional
maintainer: ${MAINTAINER}
homepage: https://github.com/mulberry-render-works/rangefs
description: |
  metadata layer of a distributed file system
  Contains the manager, the server, the command line and the FUSE mount.
depends: [passwd]
suggests: [fuse3]
umask: 0o022
contents:
  - {src: dist/staging/rangefs, dst: /usr/bin/rangefs}
  - {src: /usr/bin/rangefs, dst: /sbin/mount.rangefs, type: symlink}
  - {src: /usr/bin/rangefs, dst: /sbin/mount.fuse.rangefs, type: symlink}
  - {src: packaging/rangefs.toml, dst: /etc/rangefs/rangefs.toml, type: config|noreplace}
  - {src: packaging/systemd/*.service, dst: /lib/systemd/system/}
  - {src: packaging/alerts.yml, dst: /usr/share/rangefs/alerts.yml}
  - {src: dist/staging/completion.bash, dst: /usr/share/bash-completion/completions/rangefs}
  - {src: dist/staging/completion.zsh, dst: /usr/share/zsh/vendor-completions/_rangefs}
  - {src: dist/staging/completion.fish, dst: /usr/share/fish/vendor_completions.d/rangefs.fish}
  # The repository's layout, so that the manual's relative links resolve.
  - {src: README.md, dst: /usr/share/doc/rangefs/README.md}
  - {src: CHANGELOG.md, dst: /usr/share/doc/rangefs/CHANGELOG.md}
  - {src: docs, dst: /usr/share/doc/rangefs/docs, type: tree}
  - {src: journal, dst: /usr/share/doc/rangefs/journal, type: tree}
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
deb:
  triggers:
    interest_noawait: [/etc/updatedb.conf]

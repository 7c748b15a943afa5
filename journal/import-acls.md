# ACLs in an import

## Problem

A file with mode 0644 and the ACL entry `user:eve:---` was imported as 0644, with exit code 0. Eve could then read it.

## Options

| Option | Verdict |
|---|---|
| Skip such entries | A directory with an ACL would take its whole subtree with it. |
| Keep the mode and report | The access is already granted when the operator reads the report. |
| **Narrow the mode, report, exit with 1** | Chosen. The tree is complete, nobody gains access, and `chmod` can widen it again. |

The importer cannot know the groups of a named user, so that user's permissions bound both the group and the others. A named group bounds
only the others, because a member of two groups gets what either allows.

An ACL that only adds access is reported too, since those users lose it. So is a default ACL, which would have protected later files.

A source on NFSv4 shows `system.nfs4_acl` instead, which can also deny. That decoder is tested on encoded samples only, not against a server.

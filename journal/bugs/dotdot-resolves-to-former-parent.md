# `..` led to the former parent of a directory that another client had moved

## Found by

An independent tester of the mount, a model.

## Symptom

A process worked in `old/work`, which another mount renamed to `new/work`. `unlink("../x")` then deleted `old/x`. The first release has it too.

## Cause

The kernel resolves `..` from its dentries without a lookup, and only a lookup of the new path moves a dentry.

## Fix

A GETATTR precedes each `..`, for the search permission. If its reply has another parent than the dentry, the mount reads the paths of the
system call, and gives `ESTALE` if one leaves that directory. READLINK does the same for the target of a link. A rename by this mount, and the
root of a process or of a bind mount, are exempt.

## Open

The call should succeed in the new parent. No notification moves a dentry, and the servers keep no name for a directory, so the mount would have to
list each new ancestor and then walk that path from a child process. That was not tried, and the kernel refuses the move during any rename.

A path that the mount does not read still reaches the former parent. Its GETATTR equals that for any other name, so a refusal would fail every
call in a moved working directory.

## Cost

Following a link above the start of a relative path takes one more read per `..`. Each call in a moved working directory reads `/proc`.

## Test

`TestDotDotDoesNotReachFormerParent`, `TestDotDotLeavesMovedBindMount`, `TestDotDotSucceedsBesideRenamesOfTheSameMount`.

## The walk of the new path

That walk is now built, and works. A GETATTR that finds another parent, and follows no lookup of that directory, waits while a thread of the mount lists the new ancestors and opens the new path. The
kernel moves the dentry, and `..` then succeeds in the new parent, also for a caller that the mount cannot inspect. `getcwd` is right from then on. The thread counts as a `stat`, so a failed move leaves no alias behind.
The parent check of a mutation starts no walk, since its caller holds locks that the walk needs.

It costs a listing of each new ancestor, once for each move of a directory that is in use. A request waits for at most 5 s, and a failure is not repeated for 30 times its duration.
`TestDotDotOfMovedDirectoryReachesNewParent`.

The refusal above remains for a directory that has left the mount, while renames keep the kernel's locks, and if the new path already has an alias. An invisible caller's lookup always gets one. Replacing that alias would
delete the working directory of whoever uses it. `TestKnownBugInvisibleDotDotReachesFormerParent`. `getcwd` sends no request, and a directory's attributes do not show a new name in the same parent:
`TestKnownBugMovedDirectoryKeepsFormerPath`.

## Repeated moves

The walk brought the wrong answer back: 105 of 1,460 `mkdir("../x")` beside 300 moves and unrelated renames acted in a former parent. The mount knew one former parent, and a second
failed move replaced it with one that the kernel never had. A walk between the two requests of a call also ended the refusal.

A node now keeps every parent since its last confirmed move, and only a rename by this mount ends the refusal. None of 3,272 calls was then wrong.
`TestNodeMayBeUnderEachParentSinceItsLastConfirmedMove`.

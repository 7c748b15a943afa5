package inode

// VolumeXattr is an extended attribute that a mount reports for every inode, and that is never stored or listed. It has the
// VolumeID of the file system, a space, and the directory of its objects, which is empty for a bucket.
const VolumeXattr = "system.rangefs.volume"

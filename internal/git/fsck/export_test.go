package fsck

var Settings = settings

package api

import (
	"maps"
	"slices"
	"strings"
)

// File.stamps has several keys for each origin. Its bare name is that of the file's times or tag.
const (
	// MarkSuffix ends the key of the file's inode, and of its other copies at that origin.
	MarkSuffix = "/mark"
	// InodeSuffix ends the key of the inode alone, where the mark also changes with the file's mode.
	// In a cluster there is one for each copy, and a slash and its data server follow.
	InodeSuffix = "/inode"
	// WeakSuffix ends a key that says that the file could be replaced with no change to the others.
	WeakSuffix = "/weak"
	// LeftOutSuffix ends a key that says that the origin had no say in the file's first read. In 0.9 only one that was draining got it.
	LeftOutSuffix = "/draining"
	// ExpectedSuffix ends a key that says that an origin which was left out may have had the file, for all that was known then.
	ExpectedSuffix = "/expected"
	// UnheardStamp is a key of no origin. It says that some origin did not tell whether it has the file.
	UnheardStamp = "/unheard"
)

// StampOrigin returns the origin that a key of File.stamps belongs to.
func StampOrigin(key string) string {
	origin, _, _ := strings.Cut(key, "/")
	return origin
}

// IsInodeStamp reports whether a key of File.stamps is that of an inode.
func IsInodeStamp(key string) bool {
	return strings.HasPrefix(key[len(StampOrigin(key)):]+"/", InodeSuffix+"/")
}

// MostOtherNames is how many of File.other_names can vouch for a pinned file. One more shows that there are too many.
const MostOtherNames = 8

// AddOtherNames returns a file's other names, with some more.
func AddOtherNames(names []string, more ...string) []string {
	for _, name := range more {
		if len(names) <= MostOtherNames && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// CopiesDiffer stands for the hash of a file whose copies have different bytes.
const CopiesDiffer = "\x00"

// StampedBy returns the origins that have given stamps, in order.
func StampedBy(stamps map[string]uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(stamps)), func(key string) bool { return StampOrigin(key) != key })
}

// UncheckedEmpty reports whether a file of the archive is said to have no bytes, and no origin has looked at it yet.
func (f *File) UncheckedEmpty() bool {
	return f.GetSize() == 0 && f.GetObject() == "" && len(f.GetHash()) == 0
}

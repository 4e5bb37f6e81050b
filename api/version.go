package api

import (
	"errors"
	"runtime/debug"
	"slices"
	"strings"

	"golang.org/x/mod/semver"
)

// Release is the number of the release that this build is, or leads up to.
const Release = "0.9.0"

// OldestPeer is the oldest release whose servers and pilots may run beside this one's.
const OldestPeer = "0.9.0"

// IsTooOld reports whether what Version gave a server is that of a release before OldestPeer.
func IsTooOld(version string) bool {
	release, _, _ := strings.Cut(version, " ")
	return release != "" && semver.Compare("v"+release, "v"+OldestPeer) < 0
}

// TooOld is the refusal of what is older.
func TooOld(what string) error {
	return errors.New(what + " is of a release before " + OldestPeer + ", which cannot work with release " + Release + ": upgrade it")
}

// Vocabulary is the last addition to the matchmakers' log that this build knows. Package queue names them.
const Vocabulary = 12

// Version is the release and, if the build recorded it, the commit.
func Version() string {
	info, _ := debug.ReadBuildInfo()
	if info == nil {
		return Release
	}
	i := slices.IndexFunc(info.Settings, func(s debug.BuildSetting) bool { return s.Key == "vcs.revision" })
	if i < 0 {
		return Release
	}
	commit := info.Settings[i].Value[:min(len(info.Settings[i].Value), 7)]
	if slices.Contains(info.Settings, debug.BuildSetting{Key: "vcs.modified", Value: "true"}) {
		commit += ", modified"
	}
	return Release + " (" + commit + ")"
}

package api

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
)

// Duration converts a field ending in _s.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Word is the role as users type it: "cache" for ROLE_CACHE.
func (r Role) Word() string {
	return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(r.String(), "ROLE_")), "_", "-")
}

// ParseRole undoes [Role.Word]. An unknown word gives ROLE_UNSPECIFIED.
func ParseRole(word string) Role {
	return Role(Role_value["ROLE_"+strings.ToUpper(strings.ReplaceAll(word, "-", "_"))])
}

// Object names end in a slash so that, as a prefix, a name matches itself alone.

// TaskObjects is the prefix of all objects that a task's attempts store.
func TaskObjects(task uint64) string { return fmt.Sprintf("task/%d/", task) }

// JobObjects is the prefix of all objects that a job's attempts store.
func JobObjects(task uint64, job uint32) string { return fmt.Sprintf("task/%d/%d/", task, job) }

// HandoutObjects is the prefix of the objects of a job's attempts that relays started.
func HandoutObjects(task uint64, job uint32) string { return JobObjects(task, job) + "stock-" }

// AttemptObject names the one object that an attempt may store.
func AttemptObject(id *AttemptID) string {
	if id.GetHandout() != 0 {
		return fmt.Sprintf("%s%d-%016x/", HandoutObjects(id.GetTask(), id.GetJob()), id.GetAttempt(), id.GetHandout())
	}
	if id.GetPiece() > 0 {
		return fmt.Sprintf("task/%d/%d/%d-%d/", id.GetTask(), id.GetJob(), id.GetAttempt(), id.GetPiece())
	}
	return fmt.Sprintf("task/%d/%d/%d/", id.GetTask(), id.GetJob(), id.GetAttempt())
}

// LastLogsObject names the object in which a cancelled attempt may store its logs. Its own has been tombstoned by then.
func LastLogsObject(id *AttemptID) string {
	job := JobObjects(id.GetTask(), id.GetJob())
	return job + "logs-" + strings.TrimPrefix(AttemptObject(id), job)
}

// Revival marks a tombstone that lifts every earlier one under the prefix that follows it. It brings no object back.
const Revival = "+"

// UploadObject names the object of a reservation.
func UploadObject(reservation uint64) string { return fmt.Sprintf("upload/%d/", reservation) }

// Digest binds a capability to the entry as it stood when the capability was made.
func (f *File) Digest() []byte {
	return digest("file %d %q %d %t %d %q %q %x", f.GetId(), f.GetPath(), f.GetSize(),
		f != nil && f.Adler32 != nil, f.GetAdler32(), f.GetOrigins(), f.GetObject(), f.GetHash())
}

// Digest binds a receipt to the object's name and content.
func (s *Stored) Digest() []byte {
	return digest("stored %q %x %d", s.GetObject(), s.GetManifestHash(), s.GetSize())
}

func digest(format string, args ...any) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, format, args...))
	return sum[:16]
}

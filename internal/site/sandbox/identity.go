package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const nobody = 65534

// identity says whom programs run as. They always see themselves as nobody,
// whom every machine's /etc/passwd knows.
type identity struct {
	// Demote is set for a real root, whose programs are nobody to the machine
	// too: uid 0 owns too much of it even with no capability.
	Demote bool
	// Stuck is set for a real root inside a user namespace that has no nobody.
	// Its programs keep uid 0, so what that could read or set must be kept from them.
	Stuck bool
}

func currentIdentity() (identity, error) {
	if os.Geteuid() != 0 {
		return identity{}, nil
	}
	user, userErr := mapped("/proc/self/uid_map")
	group, groupErr := mapped("/proc/self/gid_map")
	if err := errors.Join(userErr, groupErr); err != nil || user && group {
		return identity{Demote: true}, err
	}
	// The root of a one-id user namespace is usually an ordinary user, who does not own the kernel's settings.
	var settings unix.Stat_t
	_ = unix.Stat("/proc/sys/kernel", &settings) // a failure leaves uid 0, the careful answer
	return identity{Stuck: settings.Uid == 0}, nil
}

// account is whom an isolated program must become, or zero if its supervisor is that already.
func (id identity) account() int {
	if id.Demote {
		return nobody
	}
	return 0
}

// rootSecrets lists what a program must not see if it keeps uid 0.
func (id identity) rootSecrets() []string {
	if !id.Stuck {
		return nil
	}
	return []string{"/etc/shadow", "/etc/shadow-", "/etc/gshadow", "/etc/gshadow-", "/etc/ssh", "/etc/ssl/private", "/etc/grid-security/hostkey.pem", "/etc/krb5.keytab", "/etc/munge"}
}

// closed returns the permissions on a folder that the pilot has and its programs lack, as those of "others".
func (id identity) closed(dir string) fs.FileMode {
	var s unix.Stat_t
	if !id.Demote || unix.Stat(dir, &s) != nil {
		return 0
	}
	named, listed := aclForNobody(dir)
	switch {
	case s.Uid == nobody:
		s.Mode >>= 6
	case listed:
		s.Mode = named & (s.Mode >> 3) // with an ACL, the group's bits are its mask
	case s.Gid == nobody:
		s.Mode >>= 3
	}
	return 0o005 &^ fs.FileMode(s.Mode)
}

// aclForNobody returns what a file's POSIX ACL grants to nobody by name, as a user or else as a group.
func aclForNobody(path string) (permissions uint32, listed bool) {
	const header, entrySize, user, group = 4, 8, 2, 8 // as in linux/posix_acl_xattr.h; users come first
	acl := make([]byte, 4<<10)
	n, err := unix.Getxattr(path, "system.posix_acl_access", acl)
	if errors.Is(err, unix.ERANGE) {
		acl = make([]byte, 64<<10) // the most that Linux allows
		n, _ = unix.Getxattr(path, "system.posix_acl_access", acl)
	}
	for at := header; at+entrySize <= n; at += entrySize {
		if tag := binary.LittleEndian.Uint16(acl[at:]); (tag == user || tag == group) && binary.LittleEndian.Uint32(acl[at+4:]) == nobody {
			return uint32(binary.LittleEndian.Uint16(acl[at+2:])), true
		}
	}
	return 0, false
}

// mapped reports whether the id map in file includes nobody.
func mapped(file string) (bool, error) {
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) { // no map, no namespaces: the answer goes unused
		return false, nil
	}
	for line := range strings.Lines(string(text)) {
		var first, outside, count int64
		if _, err := fmt.Sscan(line, &first, &outside, &count); err == nil && first <= nobody && nobody < first+count {
			return true, nil
		}
	}
	return false, err
}

// namespaces returns the attributes that start a supervisor in namespaces of its own.
func (id identity) namespaces() *syscall.SysProcAttr {
	attr := &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWIPC,
		Setsid:     true,
		Pdeathsig:  unix.SIGKILL, // until the sandbox is built; see prepare
	}
	if id.Demote {
		attr.UidMappings = []syscall.SysProcIDMap{{Size: 1}, {ContainerID: nobody, HostID: nobody, Size: 1}}
		attr.GidMappings = attr.UidMappings
		attr.GidMappingsEnableSetgroups = true
		return attr
	}
	attr.UidMappings = []syscall.SysProcIDMap{{ContainerID: nobody, HostID: os.Geteuid(), Size: 1}}
	attr.GidMappings = []syscall.SysProcIDMap{{ContainerID: nobody, HostID: os.Getegid(), Size: 1}}
	attr.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_PTRACE, unix.CAP_SYS_NICE}
	return attr
}

// dropPrivileges makes sure that what the calling thread starts has no
// capability, can gain none, and inherits no key. An isolated supervisor keeps its
// own capabilities, which stop a program of the same uid from tracing it.
func dropPrivileges(isolated bool) error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("forbid new privileges: %w", err)
	}
	if !isolated {
		var none [2]unix.CapUserData
		return unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
	}
	if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
		return fmt.Errorf("clear capabilities: %w", err)
	}
	// A session's keyring may hold Kerberos tickets. Where the call is forbidden, so is reading them.
	if _, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0); err != nil && !forbidden(err) {
		return fmt.Errorf("leave the pilot's keyring (each sandbox needs one of the sysctl kernel.keys.maxkeys): %w", err)
	}
	return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
}

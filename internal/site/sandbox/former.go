package sandbox

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"example.org/tess/internal/platform/dirlock"
)

// A pilot's token stays when the pilot ends, and so does its folder if it is killed. Each Host therefore leaves a link to
// each of its local secrets in a folder of the account's, and later ones refuse a mount that shows any that is still there.

// recordsIn is where an account's folder lies. Unlike TMPDIR, it is the same for all of a machine's batch jobs.
const recordsIn = "/var/tmp"

// records returns the account's folder, or "" on a machine that lets it have none.
func records() string {
	dir := filepath.Join(recordsIn, fmt.Sprint("tess-secrets-", os.Geteuid()))
	var stat unix.Stat_t
	if _ = os.Mkdir(dir, 0o700); unix.Lstat(dir, &stat) != nil || stat.Mode != unix.S_IFDIR|0o700 || int(stat.Uid) != os.Geteuid() {
		return ""
	}
	return dir
}

// meetFormer refuses a plan that shows a secret of an earlier Host's, and otherwise records these.
func meetFormer(plan []mount, secrets []string) error {
	dir := records()
	if dir == "" {
		return nil
	}
	links, _ := os.ReadDir(dir) // it is the account's own
	for _, link := range links {
		link := filepath.Join(dir, link.Name())
		if secret, _ := os.Readlink(link); !exists(secret) {
			_ = os.Remove(link) // another Host may have
		} else if by := showing(plan, secret); by != "" {
			return fmt.Errorf("cannot show %s to jobs, since it holds %s, which belongs to another pilot that has run here: "+
				"remove or move that, or --mount only the folders that jobs need. If it holds no secret now, remove %s", by, secret, link)
		}
	}
	for _, secret := range secrets {
		if dirlock.Local(secret) { // any other could hang the next Host
			_ = os.Symlink(secret, filepath.Join(dir, fmt.Sprintf("%.12x", sha256.Sum256([]byte(secret))))) // it may be there already
		}
	}
	return nil
}

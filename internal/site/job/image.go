package job

import (
	"fmt"
	"os"
	"strings"

	"example.org/tess/internal/site/sandbox"
)

// CVMFSTag starts the tag by which a machine offers a CVMFS repository and a job asks for it.
const CVMFSTag = "cvmfs="

// tenant says what the attempt's cell must show.
func (a *Attempt) tenant() (sandbox.Tenant, error) {
	t := sandbox.Tenant{User: a.b.GetUser()}
	for _, tag := range a.b.GetNeeds().GetTags() {
		repo, ok := strings.CutPrefix(tag, CVMFSTag)
		if !ok {
			continue
		}
		if strings.Contains(repo, "/") || strings.Trim(repo, ".") == "" {
			return t, blame("%q is not the name of a CVMFS repository", repo)
		}
		// Looking inside has the automounter bring it.
		if _, err := os.Stat("/cvmfs/" + repo + "/."); err != nil {
			return t, fmt.Errorf("CVMFS is broken here: %w", err)
		}
		t.Mounts = append(t.Mounts, "/cvmfs/"+repo)
	}
	return t, nil
}

func (a *Attempt) inImage(cmd sandbox.Command) sandbox.Command { return cmd }

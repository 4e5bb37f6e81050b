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
		path, err := CVMFSPath(repo)
		if err != nil {
			return t, err
		}
		t.Mounts = append(t.Mounts, path)
	}
	return t, nil
}

func (a *Attempt) inImage(cmd sandbox.Command) sandbox.Command { return cmd }

// CVMFSPath returns where a repository is, having checked that it can be read.
func CVMFSPath(repo string) (string, error) {
	if strings.Contains(repo, "/") || strings.Trim(repo, ".") == "" {
		return "", blame("%q is not the name of a CVMFS repository", repo)
	}
	// Looking inside has the automounter bring it.
	if _, err := os.Stat("/cvmfs/" + repo + "/."); err != nil {
		return "", fmt.Errorf("this machine cannot read CVMFS repository %s: %w", repo, err)
	}
	return "/cvmfs/" + repo, nil
}

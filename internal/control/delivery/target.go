package delivery

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"unicode"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/record"
)

const (
	maxFolder  = 1024
	maxElement = 255
	// Some servers read these as another path.
	misread = `\?%`
)

func invalid(format string, args ...any) error {
	return record.Refuse(record.ErrInvalid, format, args...)
}

// homes lists the folders under which a caller may write, their own first. An admin's is the top.
func homes(to *api.Destination, caller *api.Claims) []string {
	if frontend.IsAdmin(caller) {
		return []string{"/"}
	}
	folders := []string{"/" + to.UserFolders() + "/" + caller.GetName()}
	for _, group := range caller.GetGroups() {
		folders = append(folders, "/"+to.GroupFolders()+"/"+groupFolder(group))
	}
	return folders
}

// groupFolder makes one element of a path from a name that may be any text. No two names give the same.
func groupFolder(name string) string {
	var folder strings.Builder
	for i, r := range name {
		if strings.ContainsRune(misread+"/+", r) || i == 0 && r == '.' {
			fmt.Fprintf(&folder, "+%02X", r)
		} else {
			folder.WriteRune(r)
		}
	}
	return folder.String()
}

func within(folder, top string) bool {
	return strings.HasPrefix(folder+"/", strings.TrimSuffix(top, "/")+"/")
}

// locate reads NAME:FOLDER, or a URL under that of a destination, without asking whether the caller may write there.
func locate(d *api.Directory, caller *api.Claims, text string) (*queue.Delivery, error) {
	name, folder, _ := strings.Cut(text, ":")
	to := d.Destination(name)
	if isURL := strings.HasPrefix(folder, "//"); isURL {
		to, folder = byURL(d, text)
	}
	switch {
	case len(d.GetLayout().GetDestinations()) == 0:
		return nil, invalid("this grid has no destinations: its operator names them in grid.yaml, or with `tess up --destination`")
	case to == nil:
		var names []string
		for _, to := range d.GetLayout().GetDestinations() {
			names = append(names, to.GetName())
		}
		return nil, invalid("%.200q is at no destination of this grid: write NAME:FOLDER, where NAME is one of %s", text, strings.Join(names, ", "))
	}
	elements := strings.Split(folder, "/")
	switch {
	case len(folder) > maxFolder || slices.ContainsFunc(elements, func(e string) bool { return len(e) > maxElement }):
		return nil, invalid("a folder to deliver to may have at most %d bytes, and %d between slashes", maxFolder, maxElement)
	case slices.ContainsFunc(elements, func(e string) bool { return e == ".." || strings.HasPrefix(e, ".tess-") }):
		return nil, invalid("the folder %q has .. in it, or a name that starts with .tess-", folder)
	case strings.ContainsAny(folder, "{}"):
		return nil, invalid("the folder %q has braces, and nothing is filled in there: each job gets a folder of its number within it", folder)
	case strings.ContainsAny(folder, misread) || strings.ContainsFunc(folder, func(r rune) bool { return !unicode.IsPrint(r) }):
		return nil, invalid("the folder %q has one of %s or an unprintable character, which servers misread", folder, misread)
	}
	full := path.Clean("/" + folder)
	if !path.IsAbs(folder) && !within(full, "/"+to.UserFolders()) && !within(full, "/"+to.GroupFolders()) {
		full = path.Join(homes(to, caller)[0], folder)
	}
	return &queue.Delivery{Destination: to.GetName(), Folder: full[1:]}, nil
}

// resolve is locate for a folder that the caller may write.
func resolve(d *api.Directory, caller *api.Claims, text string) (*queue.Delivery, error) {
	delivery, err := locate(d, caller, text)
	if err != nil {
		return nil, err
	}
	if slices.Contains(homes(d.Destination(delivery.GetDestination()), caller), "/"+delivery.GetFolder()) {
		return nil, invalid("a folder holds one task: name one within %s, as in %s", delivery.To(), path.Join(delivery.To(), "skim"))
	}
	return delivery, checkWriter(d, caller, delivery)
}

func checkWriter(d *api.Directory, caller *api.Claims, delivery *queue.Delivery) error {
	allowed := homes(d.Destination(delivery.GetDestination()), caller)
	if !slices.ContainsFunc(allowed, func(home string) bool { return within("/"+delivery.GetFolder(), home) }) {
		return record.Refuse(record.ErrDenied, "you may not write to %s, but only under %s", delivery.To(), strings.Join(allowed, " and "))
	}
	return nil
}

// byURL goes by host and path alone, since one server is reached as root://, davs:// and https://, on several ports.
func byURL(d *api.Directory, text string) (best *api.Destination, folder string) {
	u, err := url.Parse(text)
	if err != nil || u.RawQuery != "" || u.Fragment != "" {
		return nil, ""
	}
	for _, to := range d.GetLayout().GetDestinations() {
		base, err := to.Location()
		if err != nil {
			continue
		}
		full := "/" + strings.TrimLeft(u.Path, "/")
		if sameHost := strings.EqualFold(u.Hostname(), base.Hostname()); !sameHost && u.Scheme == "s3" && strings.HasPrefix(base.Scheme, "s3+") {
			full = "/" + u.Host + full // it names the bucket
		} else if !sameHost {
			continue
		}
		if rest := "/" + strings.TrimPrefix(full, strings.TrimSuffix(base.Path, "/")); within(full, base.Path) && (best == nil || len(rest) < len(folder)) {
			best, folder = to, rest
		}
	}
	return best, folder
}

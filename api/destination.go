package api

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"
	"unicode"
)

// The states of a delivery.
const (
	DeliveryCopying = "copying"
	DeliveryWaiting = "waiting"
	DeliveryDone    = "done"
	DeliveryStopped = "stopped"
)

// DeliverPath is a store's route for a DeliveryOrder, which comes with its length before it. The answer is a DeliveryResult.
const DeliverPath = "/v1/deliver"

// TopMark is the file at the top of a destination that is a folder, by which stores tell that from an empty mount point.
const TopMark = ".tess-destination"

const maxTransfers = 256

// Destination returns the one of that name, or nil.
func (d *Directory) Destination(name string) *Destination {
	for _, destination := range d.GetLayout().GetDestinations() {
		if destination.GetName() == name {
			return destination
		}
	}
	return nil
}

// Addresses lists where a store looks for the only copies at a destination: at its present url, and then at its former ones.
func (d *Directory) Addresses(destination, store string) []*Destination {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Concat(d.GetLayout().GetDestinations(), d.GetFormerDestinations()), func(to *Destination) bool {
		if to.GetName() != destination || !to.ReachedBy(store) || seen[to.GetUrl()] {
			return true
		}
		seen[to.GetUrl()] = true
		return false
	})
}

// Location parses the destination's URL. That of a folder has only a path.
func (d *Destination) Location() (*url.URL, error) {
	if path.IsAbs(d.GetUrl()) {
		return &url.URL{Path: d.GetUrl()}, nil
	}
	u, err := url.Parse(d.GetUrl())
	switch {
	case err != nil || u.Host == "" || !slices.Contains([]string{"http", "https", "s3+http", "s3+https"}, u.Scheme):
		return nil, errors.New("its url must be a folder's full path, http(s)://HOST/PATH (XRootD speaks that too) or s3+https://HOST/BUCKET/PREFIX")
	case u.User != nil:
		return nil, errors.New("its url must have no password in it: name a file as its credentials")
	case strings.HasPrefix(u.Scheme, "s3+") && strings.Trim(u.Path, "/") == "":
		return nil, errors.New("its url names no bucket: write s3+https://HOST/BUCKET/PREFIX")
	}
	return u, nil
}

// UserFolders is the folder that has one for each user.
func (d *Destination) UserFolders() string { return cmp.Or(strings.Trim(d.GetUsers(), "/"), "user") }

// GroupFolders is the folder that has one for each group.
func (d *Destination) GroupFolders() string { return cmp.Or(strings.Trim(d.GetGroups(), "/"), "group") }

// ReachedBy reports whether a store may use the destination.
func (d *Destination) ReachedBy(store string) bool {
	return len(d.GetStores()) == 0 || slices.Contains(d.GetStores(), store)
}

// Turns is how many transfers to the destination a store has under way.
func (d *Destination) Turns() int { return int(cmp.Or(d.GetTransfers(), 8)) }

// CheckDestination refuses one that the grid could not use, or at which a user's folder could be a group's.
func (d *Directory) CheckDestination(to *Destination) error {
	_, err := to.Location()
	users, groups := to.UserFolders(), to.GroupFolders()
	switch {
	case err != nil:
	case !fs.ValidPath(users+"/"+groups) || strings.HasPrefix(users+"/", groups+"/") || strings.HasPrefix(groups+"/", users+"/"):
		err = errors.New("users and groups must be two folders below its top, neither within the other")
	case to.GetRegion() != "" && d.Region(to.GetRegion()) == nil:
		err = fmt.Errorf("it is in region %q, which is not listed", to.GetRegion())
	case to.GetTransfers() > maxTransfers:
		err = fmt.Errorf("a store may have at most %d transfers to it", maxTransfers)
	case to.GetOauth() != "" && (to.GetCredentials() != "" || !strings.HasPrefix(to.GetUrl(), "https://")):
		err = errors.New("oauth needs an https:// url, and takes the place of credentials")
	case to.GetCert() != "" && !strings.HasPrefix(strings.TrimPrefix(to.GetUrl(), "s3+"), "https://"):
		err = errors.New("cert needs an https:// url")
	case slices.ContainsFunc([]string{to.GetCredentials(), to.GetCa(), to.GetCert(), to.GetOauth()}, func(file string) bool { return file != "" && !path.IsAbs(file) }):
		err = errors.New("credentials, oauth, cert and ca are the full paths of files on the stores' machines")
	}
	if err != nil {
		return fmt.Errorf("destination %s: %w", to.GetName(), err)
	}
	return nil
}

// Copying reports whether a delivery of the task has work to do now.
func (s *TaskStatus) Copying() bool {
	return slices.ContainsFunc(s.GetDeliveries(), func(d *DeliveryStatus) bool { return d.GetState() == DeliveryCopying })
}

// Describe says in a sentence, with no full stop, how far the delivery of a task is.
func (d *DeliveryStatus) Describe(task uint64) string {
	jobs := fmt.Sprintf("%d jobs", d.GetDelivered())
	if d.GetDelivered() == 1 {
		jobs = "1 job"
	}
	switch {
	case d.GetRemoved() > 0:
		return fmt.Sprintf("%s delivered to %s, which lacks %d whose outputs had been removed", jobs, d.GetTo(), d.GetRemoved())
	case d.GetState() == DeliveryStopped:
		return fmt.Sprintf("delivery to %s has stopped after %s: %s; `tess export %d %s` goes on, or with --cancel gives it up", d.GetTo(), jobs, d.GetReason(), task, shellWord(d.GetTo()))
	case d.GetReason() != "":
		return fmt.Sprintf("delivery to %s is delayed after %s: %s", d.GetTo(), jobs, d.GetReason())
	case d.GetState() == DeliveryDone:
		return fmt.Sprintf("%s delivered to %s", jobs, d.GetTo())
	}
	return fmt.Sprintf("%s delivered to %s so far", jobs, d.GetTo())
}

// shellWord quotes a folder for a command that a user may paste.
func shellWord(text string) string {
	special := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune(":/._-", r)
	}
	if !strings.ContainsFunc(text, special) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// Delivery returns that of the task to NAME:/PATH, or nil.
func (s *TaskStatus) Delivery(to string) *DeliveryStatus {
	for _, d := range s.GetDeliveries() {
		if d.GetTo() == to {
			return d
		}
	}
	return nil
}

// Undelivered reports whether a delivery of the task has yet to be done.
func (s *TaskStatus) Undelivered() bool {
	return slices.ContainsFunc(s.GetDeliveries(), func(d *DeliveryStatus) bool { return d.GetState() != DeliveryDone })
}

// LongestKeep bounds the time to an expiry.
const LongestKeep = 36500 * 24 * time.Hour

// Describe says in a sentence, with no full stop, when a task expires.
func (e *Expiry) Describe(task uint64) string {
	switch {
	case e.GetKeepS() == 0:
		return "it is kept until it is removed"
	case e.GetLeftS() == e.GetKeepS():
		return fmt.Sprintf("it expires in %s at the earliest, counted from when it has ended and been delivered; `tess keep %d TIME` puts that off", KeepSpan(e.GetKeepS()), task)
	}
	return fmt.Sprintf("it expires in %s, unless a task or dataset needs it; `tess keep %d TIME` puts that off", KeepSpan(e.GetLeftS()), task)
}

// ExpiryNote says when a new task expires, if it does.
func (r *SubmitResponse) ExpiryNote() string {
	if r.GetKeepS() <= 0 {
		return ""
	}
	return (&Expiry{KeepS: r.GetKeepS(), LeftS: r.GetKeepS()}).Describe(r.GetTask())
}

// KeepSpan words a time until an expiry. Minutes are spelt out, so that nobody takes them for months.
func KeepSpan(seconds float64) string {
	switch span := Duration(seconds); {
	case span >= 48*time.Hour:
		return fmt.Sprintf("%d days", span/(24*time.Hour))
	case span >= 2*time.Minute && span < time.Hour:
		return fmt.Sprintf("%d minutes", span/time.Minute)
	default:
		return span.Truncate(time.Second).String()
	}
}

// DescribeKeeping describes the task's deliveries, and its expiry if it has one.
func (s *TaskStatus) DescribeKeeping() (lines []string) {
	for _, d := range s.GetDeliveries() {
		lines = append(lines, d.Describe(cmp.Or(s.GetRetryOf(), s.GetTask())))
	}
	if s.GetExpiry() != nil {
		lines = append(lines, s.GetExpiry().Describe(s.GetTask()))
	}
	return lines
}

// JoinMounts returns a new, sorted list of all that some lists of DeliveryOrder.Mounts name.
func JoinMounts(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// Unmounted is why nothing is delivered to a server that shows nothing at a destination's top.
func Unmounted(to *Destination) error {
	return fmt.Errorf("%s shows nothing of what it has had, as if its disk were not mounted: mount it, or if it is the right folder, make the file %s in it", to.GetUrl(), TopMark)
}

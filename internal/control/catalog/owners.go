package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

// MostShares is how many groups a dataset may be shared with.
const MostShares = 100

// Owns reports whether the caller may add to, share or remove a dataset. A group's belongs to its present members, whoever added it.
func (c *Caller) Owns(d *api.Dataset) bool {
	if d.GetGroup() != "" {
		return c.GetAdmin() || slices.Contains(c.GetGroups(), d.GetGroup())
	}
	return c.GetAdmin() || c.GetUser() == d.GetOwner()
}

// CheckOwns is Owns as a refusal.
func (c *Caller) CheckOwns(h *Header) error {
	if c.Owns(h.GetDataset()) {
		return nil
	}
	return record.Refuse(record.ErrDenied, "the dataset %s belongs to %s", h.Ref(), holder(h.GetDataset()))
}

// ownsOrAdded is the wider rule by which logged commands are applied, and which therefore cannot change. The leader checks Owns first.
func (c *Caller) ownsOrAdded(d *api.Dataset) bool { return c.Owns(d) || c.GetUser() == d.GetOwner() }

// Versions lists those of a name that remain, newest first.
func Versions(r pebble.Reader, name string) (versions []*Header, err error) {
	_, err = newest(r, name, func(h *Header) bool {
		if remains(h) {
			versions = append(versions, h)
		}
		return false
	})
	return versions, err
}

// LastRestricted returns the newest version of a name that not everyone may read, or nil. It is a removed one only if none remains.
func LastRestricted(r pebble.Reader, name string) (*Header, error) {
	if h, err := newest(r, name, func(h *Header) bool { return h.GetSeal().GetRestricted() && remains(h) }); h != nil || err != nil {
		return h, err
	}
	return newest(r, name, func(h *Header) bool { return h.GetSeal().GetRestricted() })
}

// Shown returns the dataset as users are told of it, with all its readers.
func (h *Header) Shown() *api.Dataset {
	d := proto.CloneOf(h.GetDataset())
	d.ReadBy = slices.DeleteFunc(slices.Clone(h.GetSeal().GetGroups()), func(group string) bool {
		return group == d.GetGroup() || slices.Contains(d.GetSharedWith(), group)
	})
	d.Samples = Samples(h.GetSeal().GetVariants())
	return d
}

// Readers lists the groups that may read the dataset, if it is restricted.
func (h *Header) Readers() []string {
	readers := slices.Concat(h.GetSeal().GetGroups(), h.GetDataset().GetSharedWith())
	if group := h.GetDataset().GetGroup(); group != "" {
		readers = append(readers, group)
	}
	return readers
}

func holder(d *api.Dataset) string {
	if d.GetGroup() != "" {
		return "the group " + d.GetGroup()
	}
	return d.GetOwner()
}

// Standing returns the newest version that remains of a name, or nil. The name belongs to those who own that version, and others are refused.
func Standing(r pebble.Reader, name string, c *Caller) (*api.Dataset, error) {
	return standing(r, name, c.Owns)
}

func standing(r pebble.Reader, name string, owns func(*api.Dataset) bool) (*api.Dataset, error) {
	h, err := newest(r, name, remains)
	if d := h.GetDataset(); h != nil && !owns(d) {
		return nil, record.Refuse(record.ErrDenied, "the dataset %s belongs to %s: choose another name", name, holder(d))
	}
	return h.GetDataset(), err
}

// succeed makes d the next version of its name, with the group and the readers of the one before.
func succeed(tx *record.Txn, d *api.Dataset, seal *Seal) error {
	caller := &Caller{User: d.GetOwner(), Groups: seal.GetMemberOf(), Admin: seal.GetAdmin()}
	standing, err := standing(tx.Batch, d.GetName(), caller.ownsOrAdded)
	if record.IsRefusal(err) {
		return err
	}
	last, lastErr := newest(tx.Batch, d.GetName(), func(*Header) bool { return true })
	tx.Check(cmp.Or(err, lastErr))
	if base := seal.GetExtends(); base != 0 && base != standing.GetVersion() {
		return record.Refuse(record.ErrConflict, "%s@%d is no longer the newest version: extend that one", d.GetName(), base)
	}
	d.Version = max(last.GetDataset().GetVersion(), seal.GetVersionFloor()) + 1
	d.Group, d.SharedWith = cmp.Or(seal.GetGroup(), standing.GetGroup()), standing.GetSharedWith()
	return nil
}

// share passes over the versions that the caller does not own, such as a colleague's from before the name was the group's.
func share(tx *record.Txn, c *Share) (shared []*api.Dataset, _ error) {
	req := c.GetRequest()
	named, err := Find(tx.Batch, req.GetName())
	if record.IsRefusal(err) {
		return nil, err
	}
	tx.Check(err)
	if !c.GetCaller().ownsOrAdded(named.GetDataset()) {
		return nil, c.GetCaller().CheckOwns(named)
	}
	versions, err := Versions(tx.Batch, named.GetDataset().GetName())
	tx.Check(err)
	versions = slices.DeleteFunc(versions, func(h *Header) bool {
		return !c.GetCaller().ownsOrAdded(h.GetDataset()) || h.GetId() != named.GetId() && strings.Contains(req.GetName(), "@")
	})
	dropped := func(group string) bool { return slices.Contains(req.GetWithout(), group) }
	for _, h := range versions {
		d := h.GetDataset()
		d.Group, h.Seal.Groups = cmp.Or(req.GetGroup(), d.GetGroup()), slices.DeleteFunc(h.GetSeal().GetGroups(), dropped)
		d.SharedWith = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(append(d.SharedWith, req.GetWith()...)))), dropped)
		switch {
		case len(req.GetWithout()) > 0 && !h.GetSeal().GetRestricted():
			return nil, record.Refuse(record.ErrInvalid, "%s has files of the archive, which everyone may read", h.Ref())
		case dropped(d.GetGroup()):
			return nil, record.Refuse(record.ErrInvalid, "%s belongs to %s, which reads it until --group gives it to another", h.Ref(), holder(d))
		case len(d.GetSharedWith()) > MostShares:
			return nil, record.Refuse(record.ErrInvalid, "a dataset may be shared with at most %d groups", MostShares)
		}
	}
	for _, h := range versions {
		tx.Put(versionKey(h.GetDataset().GetName(), h.GetDataset().GetVersion()), h)
		shared = append(shared, h.GetDataset())
	}
	return shared, nil
}

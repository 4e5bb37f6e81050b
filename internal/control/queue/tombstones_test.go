package queue

import (
	"errors"
	"slices"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/record"
)

func TestAnUploadIsEitherSealedOrAbandoned(t *testing.T) {
	m := newMember(t)
	keep := func(key string) *Keep {
		id := m.do(&Command{Kind: &Command_Reserve{&Reserve{User: "ada", Size: 100}}}).ID
		k := &Keep{User: "ada", Object: api.UploadObject(id), Keeper: key}
		m.check(m.do(&Command{Kind: &Command_Keep{k}}).Err)
		return k
	}
	seal := func(k *Keep) error {
		cmd, err := catalog.Encode(&catalog.Command{Kind: &catalog.Command_Append{Append: &catalog.Append{
			Owner: "ada", Key: k.GetKeeper(), Name: "d", Files: []*api.File{{Object: k.GetObject(), Path: "f"}},
			Seal: &catalog.Seal{Upload: k.GetObject(), Keeper: k.GetKeeper()},
		}}})
		m.check(err)
		m.batch = m.db.NewIndexedBatch()
		defer m.commit()
		result, err := catalog.New().Apply(m.batch, m.now, cmd)
		m.check(err)
		return result.(catalog.Result).Err
	}
	strays := func() (objects []string) {
		found, err := Strays(m.db)
		m.check(err)
		for _, k := range found {
			objects = append(objects, k.GetObject())
		}
		return objects
	}

	sealed, stray, sameKey := keep("a"), keep("b"), keep("a")
	m.check(seal(sealed))
	if got := strays(); got != nil {
		t.Fatalf("%v are strays while their requests may be under way", got)
	}
	m.do(sweepCommand(UploadLife))
	young := keep("c")
	want := []string{stray.GetObject(), sameKey.GetObject()}
	if got := strays(); !slices.Equal(got, want) {
		t.Fatalf("the strays are %v, want %v", got, want)
	}
	for _, k := range []*Keep{sealed, stray, sameKey, stray, {User: "bob", Object: young.GetObject(), Keeper: "c"}} {
		m.do(&Command{Kind: &Command_Abandon{k}})
	}
	if got, charged := m.tombstones(), m.q.spender(ByUser, "ada").account.GetStoredBytes(); !slices.Equal(got, want) || charged != 200 {
		t.Fatalf("tombstoned %v and charged %d bytes, want %v and 200", got, charged, want)
	}
	if err := seal(stray); !errors.Is(err, record.ErrConflict) {
		t.Fatalf("a late seal of a tombstoned upload: %v", err)
	}
	m.check(errors.Join(seal(sealed), seal(young)))
}

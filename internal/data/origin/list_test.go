package origin

import (
	"fmt"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
)

func TestAListingTellsTheInodeOfEveryCopy(t *testing.T) {
	page := &api.ListResponse{}
	addEntry(page, "a", archive.Entry{Stamp: 1, Inode: 1, Numbers: map[string]uint64{"": 7}})
	addEntry(page, "a", archive.Entry{Stamp: 1, Inode: 2, OtherInodes: []uint64{3}, Numbers: map[string]uint64{"s1": 8, "s2": 9, "untold": 0}})
	if got := fmt.Sprint(page.GetFiles()[0].GetStamps(), page.GetFiles()[1].GetStamps()); got != "map[a:1 a/inode:7] map[a:1 a/inode/s1:8 a/inode/s2:9]" {
		t.Errorf("the stamps are %s", got)
	}
	if c := page.GetOtherCopies(); len(c) != 1 || c[0].GetFile() != 1 || c[0].GetInode() != 3 {
		t.Errorf("the other copies are %v", c)
	}
}

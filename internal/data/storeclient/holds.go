package storeclient

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"sync"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/platform/liveness"
)

const (
	// HoldsPath takes a list of ID and answers with a Holding. It needs a store's token.
	HoldsPath = "/v1/holds"
	// HoldsBatch is the longest list.
	HoldsBatch = 1024
)

// ID names an object.
type ID struct {
	Key  string      `json:"key"`
	Hash parcel.Hash `json:"hash"` // of its manifest; in a question, zero stands for any
}

// Keys returns the objects' names.
func Keys(ids []ID) (names []string) {
	for _, id := range ids {
		names = append(names, id.Key)
	}
	return names
}

// Generations gives stores' generations by their names.
type Generations map[string]string

// Holding is a store's answer about a list of objects.
type Holding struct {
	Name string `json:"name"`
	// Generation changes whenever the store may have lost objects without knowing which: at each
	// start, since its disk may be old or empty, when it rebuilds its index, and when a restore lifts its tombstones.
	Generation string `json:"run"`
	// Follows is the generation in which it stopped, if it has since started with just what it had then.
	Follows string `json:"follows,omitempty"`
	Has     []bool `json:"has"` // true too for an object that it knows is deleted
	// Erred is empty until it has found a bad copy since it started, and changes with each.
	Erred string `json:"erred,omitempty"`
	// Uploading is the places in the list of the objects that a client was storing through it, just before it looked.
	Uploading []int `json:"uploading,omitempty"`
	// Whole says, for Verify, which of them it has just read through and means to keep.
	Whole []bool `json:"whole,omitempty"`
	// Others is the Has of those stores that it was to ask, and that answered it.
	Others map[string][]bool `json:"others,omitempty"`
	// Folders says where it and those others have found their folders. A store serves before the leader has judged that.
	Folders map[string]*api.ServerFolder `json:"folders,omitempty"`
	// Standing answers an empty list.
	Standing *Standing `json:"standing,omitempty"`
}

// Status is nil if the store gave none.
func (h Holding) Status() *api.NodeStatus {
	if h.Standing == nil {
		return nil
	}
	return h.Standing.Status
}

// Standing is what a store has learned since it started.
type Standing struct {
	Status *api.NodeStatus `json:"status"`
	// Surveyed is the other stores, and Draining all the draining ones, as they were
	// when it last counted the copies of all its objects. Surveyed is nil before that, and while it has copies to count or ask after.
	Surveyed Generations `json:"surveyed"`
	Draining []string    `json:"draining"`
	Copies   int         `json:"copies"` // that it counted for
	Lost     int         `json:"lost"`   // objects whose copy it dropped and that no other store has
	Missed   []ID        `json:"missed"` // up to HoldsBatch of the objects whose copy it dropped and that are not on two others
	// AtOneSite counts the objects that have two copies or more, and lack one at a second site.
	AtOneSite int `json:"at_one_site,omitempty"`
	// Read says that it has read its copies for the ticket of Inspect.
	Read bool `json:"read"`
	// OnlyProbed qualifies Read: it has too many copies, and has read none.
	OnlyProbed bool `json:"only_probed,omitempty"`
	// Revived says that a restore has lifted tombstones since the last audit, so the log may name objects that were deleted.
	Revived bool `json:"revived"`
	// Audited is what Remember last gave it.
	Audited Generations `json:"audited"`
}

// Holds returns the answers of those of the stores that gave one, by name.
func (c *Client) Holds(ctx context.Context, token string, stores []*api.Node, ids []ID) map[string]Holding {
	return c.holds(ctx, token, stores, ids, "")
}

// Greet asks the stores for no more than their generations and their room, and tells them the caller's generation.
func (c *Client) Greet(ctx context.Context, token string, stores []*api.Node, generation string) map[string]Holding {
	return c.holds(ctx, token, stores, nil, "?brief="+url.QueryEscape(generation))
}

// Inspect asks the stores how they stand, and has each read its disk once for a ticket: all its copies if it is small or deep is set.
func (c *Client) Inspect(ctx context.Context, token string, stores []*api.Node, ticket string, deep bool) map[string]Holding {
	query := "?read=" + url.QueryEscape(ticket)
	if deep {
		query += ".deep&deep=1" // a ticket of its own, so that no lesser reading stands for it
	}
	return c.holds(ctx, token, stores, nil, query)
}

// Mend is Holds from a store that has dropped its copies of the objects. Those that have one see to a second.
func (c *Client) Mend(ctx context.Context, token string, stores []*api.Node, ids []ID) map[string]Holding {
	return c.holds(ctx, token, stores, ids, "?mend=1")
}

// AskThrough is Mend from a caller that cannot reach the other stores. Those that it can reach ask them in its stead.
func (c *Client) AskThrough(ctx context.Context, token string, stores []*api.Node, others []string, ids []ID) map[string]Holding {
	return c.holds(ctx, token, stores, ids, "?mend=1&"+url.Values{"ask": others}.Encode())
}

// Verify has a store read its copies of some objects, and returns those that are whole and that it is not about to drop.
func (c *Client) Verify(ctx context.Context, token string, store *api.Node, ids []ID) (whole []ID) {
	if len(ids) == 0 {
		return nil
	}
	answer := c.holds(ctx, token, []*api.Node{store}, ids, "?verify=1")[store.GetName()]
	for i, id := range ids {
		if len(answer.Whole) == len(ids) && answer.Whole[i] {
			whole = append(whole, id)
		}
	}
	return whole
}

// TellSurplus has a store look for copies of its own that are no longer wanted.
func (c *Client) TellSurplus(ctx context.Context, token string, store *api.Node) (heard bool) {
	return len(c.holds(ctx, token, []*api.Node{store}, nil, "?surplus=1")) > 0
}

// Abandon tells a store that nothing refers to these objects, so that it need not miss those of which it has only a bad copy.
func (c *Client) Abandon(ctx context.Context, token string, store *api.Node, ids []ID) {
	c.holds(ctx, token, []*api.Node{store}, ids, "?abandon=1")
}

// Remember leaves with the stores, for the next leader, the generations under which every object had its copies.
func (c *Client) Remember(ctx context.Context, token string, stores []*api.Node, audited Generations) {
	text, _ := json.Marshal(audited) // cannot fail
	c.holds(ctx, token, stores, nil, "?audited="+url.QueryEscape(string(text)))
}

func (c *Client) holds(ctx context.Context, token string, stores []*api.Node, ids []ID, query string) map[string]Holding {
	question, _ := json.Marshal(ids) // cannot fail
	answers := map[string]Holding{}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, store := range stores {
		wg.Go(func() {
			text, err := c.calls.Fetch(ctx, liveness.Request{Method: http.MethodPost, Address: store.GetAddress(), Name: store.GetName(), Path: HoldsPath + query,
				Token: token, Body: io.NopCloser(bytes.NewReader(question)), Size: int64(len(question))}, c.Patience())
			var h Holding
			if err == nil && json.Unmarshal(text, &h) == nil && h.Name == store.GetName() && len(h.Has) == len(ids) {
				mu.Lock()
				defer mu.Unlock()
				answers[h.Name] = h
			}
		})
	}
	wg.Wait()
	return answers
}

package datasets

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/platform/auth"
)

// A file with no adler32 in the catalogue gets its hash, when it is added or first read, only from copies that all agree.
// Each origin that has been seen with its path has a say until it is drained, shows that its copy is gone, or an admin says so.
// If a list named the path, and not every origin told whether it has it, any may have a newer version or the only sound copy, so all have a say.
// The leader decides who that is when it is given the hash, since an origin may not know of all others, and more may have listed the file meanwhile.
// It logs with the hash which origins had no say. Their copies are compared later, and before they are retired.

// hashPatience is how long an origin has to say how its reading is going, which it does within a second.
// Each step of reaching it adds the time so far, so a far origin is heard, and a dead one costs no more.
const hashPatience = 5 * time.Second

// Replicas returns the handler of the origins' questions about each other's copies.
func (svc *Service) Replicas() (path string, _ http.Handler) {
	return api.NewReplicasHandler(svc, connect.WithReadMaxBytes(64<<20), connect.WithInterceptors(connect.UnaryInterceptorFunc(svc.Front.WordErrors)))
}

// Compare implements api.ReplicasHandler.
func (svc *Service) Compare(ctx context.Context, req *api.CompareRequest) (*api.CompareResponse, error) {
	caller := auth.Caller(ctx).GetName()
	var others []*api.Node
	entry, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.File, error) {
		entry, err := catalog.File(r, req.GetFile())
		if err != nil {
			return nil, err
		}
		past, err := catalog.PastOf(r, entry)
		others = svc.otherHolders(entry, past, caller)
		return entry, err
	})
	if err != nil || len(entry.GetHash()) > 0 {
		return &api.CompareResponse{}, err
	}
	resp := &api.CompareResponse{Answers: svc.askHashes(ctx, others, entry, req.GetRound())}
	return frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.CompareResponse, error) {
		past, err := catalog.PastOf(r, entry)
		resp.Awaited = awaitedAmong(others, resp.GetAnswers(), entry, past, caller)
		return resp, err
	})
}

// otherHolders includes those that have taken a file over since it was added.
func (svc *Service) otherHolders(entry *api.File, past catalog.Past, caller string) []*api.Node {
	return slices.DeleteFunc(slices.Clone(svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, "")), func(n *api.Node) bool {
		return n.GetName() == caller || !content.Holds(n.GetName(), entry) && !slices.Contains(past.Takers, n.GetName())
	})
}

// awaitedAmong returns the origins without which the caller's copy may not give an entry its hash.
func awaitedAmong(others []*api.Node, heard answers, entry *api.File, past catalog.Past, caller string) (names []string) {
	// The caller was asked for the file when it was added, and lacked it. So its copy is of no older version.
	madeSince := len(entry.GetOrigins()) > 0 && !slices.Contains(entry.GetOrigins(), caller) && len(past.Stamped) > 0 && !slices.Contains(past.Stamped, caller)
	for _, n := range others {
		answer := heard[n.GetName()]
		moved := madeSince && answer.GetNoFolder() && content.Holds(n.GetName(), entry) // from where it was added
		if !moved && awaited(n, answer, slices.Contains(past.Seen, n.GetName()), past.Unstamped) {
			names = append(names, n.GetName())
		}
	}
	return names
}

// holders returns the origins that are expected to have a file.
func holders(origins []*api.Node, f *api.File) []*api.Node {
	return slices.DeleteFunc(slices.Clone(origins), func(n *api.Node) bool {
		return len(f.GetOrigins()) > 0 && !slices.Contains(f.GetOrigins(), n.GetName())
	})
}

// awaited reports whether an origin has yet to have its say on a file. seen says that it has had a copy, and suspected that it may have one.
// An operator does without an origin by draining it, but one that is reading its copy is still heard out.
func awaited(origin *api.Node, answer *api.HashResponse, seen, suspected bool) bool {
	return (seen || suspected) && !tells(answer, seen) && (!origin.GetDraining() || answer.GetPending())
}

// Vouch implements api.ReplicasHandler.
func (svc *Service) Vouch(ctx context.Context, req *api.VouchRequest) (*api.VouchResponse, error) {
	return frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.VouchResponse, error) {
		vouched, err := catalog.Vouched(r, req.GetFile())
		if err != nil {
			return nil, err
		}
		entry, err := catalog.File(r, req.GetFile())
		if err != nil {
			return nil, err
		}
		past, err := catalog.PastOf(r, entry)
		if err != nil {
			return nil, err
		}
		caller := auth.Caller(ctx).GetName()
		path, err := catalog.PathAt(r, entry, caller)
		if err != nil {
			return nil, err
		}
		names, err := catalog.OtherNames(r, req.GetFile())
		return &api.VouchResponse{Path: path, Vouched: vouched, OtherNames: names, Seen: slices.Contains(past.Seen, caller), Gone: slices.Contains(past.Gone, caller)}, err
	})
}

// askHashes returns the answers of those origins that give one.
func (svc *Service) askHashes(ctx context.Context, origins []*api.Node, f *api.File, round string) map[string]*api.HashResponse {
	return svc.askEach(ctx, origins, f, nil, round)
}

func (svc *Service) askEach(ctx context.Context, origins []*api.Node, f *api.File, adler32 *uint32, round string) map[string]*api.HashResponse {
	answers := map[string]*api.HashResponse{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, origin := range origins {
		all.Go(func() {
			ctx, cancel := patientWithDistance(ctx)
			defer cancel()
			replica := &api.File{Path: cmp.Or(f.GetPathsAt()[origin.GetName()], f.GetPath()), Size: f.GetSize(), Adler32: adler32}
			answer, err := svc.archiveAt(origin).Hash(ctx, &api.HashRequest{File: replica, Round: round})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[origin.GetName()] = answer
			}
		})
	}
	all.Wait()
	return answers
}

// patientWithDistance returns the context of one call on a new connection: see hashPatience.
func patientWithDistance(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	began, limit := time.Now(), time.AfterFunc(hashPatience, cancel)
	reached := func() { limit.Reset(hashPatience + time.Since(began)) }
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{TLSHandshakeStart: reached, GotConn: func(httptrace.GotConnInfo) { reached() }}), cancel
}

// SetHash implements api.CustodyHandler.
func (svc *Service) SetHash(ctx context.Context, req *api.SetHashRequest) (*api.SetHashResponse, error) {
	if len(req.GetHash()) != 32 {
		return nil, invalid("a BLAKE3 hash has 32 bytes, not %d", len(req.GetHash()))
	}
	if err := svc.checkFirstRead(ctx, req); err != nil {
		return nil, err
	}
	missed, leftOut, err := svc.whoHadNoSay(ctx, req)
	if err != nil || len(missed) > 0 {
		return &api.SetHashResponse{Awaited: missed}, err
	}
	req.Compared = nil
	for origin, expected := range leftOut {
		marks := map[string]uint64{origin + api.LeftOutSuffix: 1}
		if expected { // which the caller's stamps would hide, if they are the file's first
			marks[origin+api.ExpectedSuffix] = 1
		}
		proto.Merge(req, &api.SetHashRequest{Stamps: marks})
	}
	result, err := svc.Front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_SetHash{SetHash: req}})
	for origin := range leftOut {
		svc.missedRead.Store(origin, true)
		svc.doubt(origin)
	}
	return &api.SetHashResponse{Hash: result.Hash}, err
}

// whoHadNoSay returns the origins that a first read must still wait for, and all that it has not heard, with whether each is expected to have the file.
// A caller that makes no comparison cannot be sent back for one: it is of release 0.9, or its reader knew the hash from before a restore.
func (svc *Service) whoHadNoSay(ctx context.Context, req *api.SetHashRequest) (missed []string, leftOut map[string]bool, err error) {
	leftOut = map[string]bool{}
	caller, heard := auth.Caller(ctx).GetName(), req.GetCompared().GetAnswers()
	err = svc.Front.Log.View(func(r pebble.Reader) error { // checkFirstRead has brought it up to date
		entry, err := catalog.File(r, req.GetFile())
		if err != nil || len(entry.GetHash()) > 0 || entry.Adler32 != nil || entry.GetSize() == 0 {
			return err
		}
		past, err := catalog.PastOf(r, entry)
		others := svc.otherHolders(entry, past, caller)
		if req.GetCompared() != nil {
			missed = awaitedAmong(others, heard, entry, past, caller)
		}
		for _, n := range others {
			if answer := heard[n.GetName()]; !tells(answer, past.Expects(n.GetName())) || differs(answer, req.GetHash()) {
				leftOut[n.GetName()] = past.Expects(n.GetName())
			}
		}
		return err
	})
	return missed, leftOut, err
}

// checkFirstRead keeps an entry from getting its hash from a file's old version, or from another file that a link has moved to.
func (svc *Service) checkFirstRead(ctx context.Context, req *api.SetHashRequest) error {
	caller := auth.Caller(ctx).GetName()
	unread, err := frontend.Read(ctx, svc.Front, func(r pebble.Reader) (*api.File, error) {
		entry, err := catalog.File(r, req.GetFile())
		if err != nil {
			return nil, err
		}
		path, err := catalog.PathAt(r, entry, caller)
		if path != "" && len(entry.GetOrigins()) > 0 && !slices.Contains(entry.GetOrigins(), caller) {
			req.Stamps = nil // or it would be expected to have the entry's path from now on
		}
		if err != nil || len(entry.GetHash()) > 0 {
			return nil, err
		}
		lags, err := catalog.Lags(r, entry, caller, req.GetStamps())
		if lags {
			err = record.Refuse(record.ErrTooEarly, "is still the version that was replaced at %v", entry.GetOrigins())
		}
		return entry, err
	})
	if err != nil || !unread.GetPinned() || req.GetNamesAgree() || catalog.PinHolds(unread, caller, req.GetStamps()) || svc.pinHoldsElsewhere(ctx, unread, caller) {
		return err
	}
	return record.Refuse(record.ErrTooEarly, "was one of several names of a file when it was added, and may now lead to another: add the file again by its own name")
}

// pinHoldsElsewhere reports whether another origin still has the file that was listed. It asks only those
// that the caller has had to compare its copy with.
func (svc *Service) pinHoldsElsewhere(ctx context.Context, entry *api.File, caller string) bool {
	ctx, cancel := context.WithTimeout(ctx, hashPatience)
	defer cancel()
	others := slices.DeleteFunc(holders(svc.Front.Directory().Servers(api.Role_ROLE_ORIGIN, ""), entry), func(n *api.Node) bool {
		return n.GetName() == caller || n.GetDraining() || entry.GetStamps()[n.GetName()] == 0
	})
	holds := false
	svc.lookUp(ctx, others, []string{entry.GetPath()}, func(origin string, l originListing) {
		holds = holds || slices.ContainsFunc(l.files, func(f listedFile) bool {
			return f.GetSize() == entry.GetSize() && catalog.PinHolds(entry, origin, f.GetStamps())
		})
	})
	return holds
}

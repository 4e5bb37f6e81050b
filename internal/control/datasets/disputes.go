package datasets

import (
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/catalog"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/record"
)

// noteDispute keeps one for the next leader too, once the matchmakers can. It reports whether that has succeeded.
func (svc *Service) noteDispute(ctx context.Context, d *catalog.Dispute) bool {
	if its := (auditedCopy{d.GetFile(), d.GetOrigin()}); d.GetOver() {
		svc.disputed.Delete(its)
	} else if _, known := svc.disputed.Swap(its, d); !known {
		svc.doubt(d.GetOrigin())
	}
	stands, err := frontend.Read(ctx, svc.Front, d.Stands)
	if err == nil && stands == d.GetOver() {
		_, err = svc.Front.ProposeCatalog(ctx, &catalog.Command{Kind: &catalog.Command_Dispute{Dispute: d}})
	}
	svc.Front.Note(ctx, "log that a file's copies differ", err)
	return err == nil
}

// eachDispute calls more with those in the log and those in memory, until it returns false.
func (svc *Service) eachDispute(r pebble.Reader, more func(*catalog.Dispute) bool) error {
	for _, d := range svc.disputed.Range {
		if !more(d.(*catalog.Dispute)) {
			return nil
		}
	}
	return catalog.EachDispute(r, more)
}

// HasDisputes reports whether CheckUndisputed may refuse anything.
func (svc *Service) HasDisputes(r pebble.Reader) (has bool) {
	err := svc.eachDispute(r, func(*catalog.Dispute) bool { has = true; return false })
	return has || err != nil
}

// CheckUndisputed refuses results that come from a file of which an origin has since shown another copy.
func (svc *Service) CheckUndisputed(r pebble.Reader, all []*api.Reads) error {
	var refusal error
	err := svc.eachDispute(r, func(d *catalog.Dispute) bool {
		if i := slices.IndexFunc(all, func(r *api.Reads) bool { return r.Has(d.GetFile()) }); i >= 0 && svc.Front.Directory().Node(d.GetOrigin()) != nil {
			refusal = record.Refuse(record.ErrTooEarly, "task %d read %q, the origin %s has other bytes for it, and nothing says which are right: "+
				"have an admin mend that copy, or add the file again and rerun; --allow-equal-inputs skips this check too", all[i].GetTask(), d.GetPath(), d.GetOrigin())
		}
		return refusal == nil
	})
	return cmp.Or(err, refusal)
}

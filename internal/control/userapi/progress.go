package userapi

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/frontend"
	"example.org/tess/internal/control/progress"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/platform/auth"
)

// mostSurveyed is how many tasks one request may look into. The others keep their last figures, or go by their counts of jobs.
const mostSurveyed = 50

// addProgress says of some tasks how far they have got. It never fails, since their counts matter more.
func (svc *Service) addProgress(ctx context.Context, tasks ...*api.TaskStatus) {
	if frontend.OutageOf(ctx).Cause != nil { // figures may be of a state that cannot be told
		for _, s := range tasks {
			progress.Figures{}.Fill(s, time.Now())
		}
		return
	}
	surveys, now, fresh := map[*api.TaskStatus]*progress.Survey{}, time.Now(), time.Hour
	var stepping []*api.Attempt
	_ = svc.front.Glance(func(r pebble.Reader) error {
		for _, s := range tasks {
			if _, good := svc.figures.Get(s, now); good || len(surveys) == mostSurveyed || len(tasks) > 1 && s.GetEndedMs() != 0 {
				continue
			}
			chain, err := queue.ReadChain(r, s.GetTask())
			if err != nil {
				continue
			}
			// Jobs may have committed since s was read.
			counts, err := queue.Status(r, s.GetTask(), chain[0].Progress)
			if err != nil {
				continue
			}
			if survey, err := progress.Read(chain, counts, svc.Queue.SomeRunning); err == nil {
				surveys[s], stepping, fresh = survey, append(stepping, survey.Stepping()...), min(fresh, progress.Life(s, now))
			}
		}
		return nil
	})
	var held map[*api.Attempt]*api.Held
	if len(stepping) > 0 {
		held = svc.Live.Held(ctx, stepping, 2*fresh)
	}
	now = time.Now()
	for _, s := range tasks {
		if survey := surveys[s]; survey != nil {
			svc.figures.Put(s, survey.Sum(func(a *api.Attempt) *api.Held { return held[a] }, now))
		}
		figures, _ := svc.figures.Get(s, now)
		figures.Fill(s, now)
	}
}

// addPieces says where a job's finished steps lie, and what they stand for.
func addPieces(v *queue.View, job *api.Job) error {
	j, err := v.Job(job.GetJob())
	if err == nil {
		job.Pieces, job.InputSizes, job.CountsIn = j.Begun(), j.Sizes, v.ID
	}
	return err
}

// grantSaves lets the caller read the saves and parts of a page's jobs.
func (svc *Service) grantSaves(ctx context.Context, page *api.JobsResponse) {
	page.SaveCapabilities = map[uint64]string{}
	for task := range page.GetCapabilities() {
		claims := &api.Claims{Role: api.Role_ROLE_CAPABILITY, ReadsSaves: task, ExpiresMs: svc.Log.Now().Add(24 * time.Hour).UnixMilli()}
		page.SaveCapabilities[task] = svc.front.KeysFor(ctx).Sign(auth.Data, claims)
	}
	regions := []string{""}
	for _, job := range page.GetJobs() {
		for _, piece := range job.GetPieces() {
			for _, region := range append([]string{piece.GetPart().GetRegion()}, piece.GetRegions()...) {
				if !slices.Contains(regions, region) {
					regions, page.Caches = append(regions, region), append(page.Caches, svc.Directory().Servers(api.Role_ROLE_CACHE, region)...)
				}
			}
		}
	}
}

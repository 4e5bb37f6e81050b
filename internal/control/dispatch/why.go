package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"example.org/tess/api"
	"example.org/tess/api/resource"
	"example.org/tess/internal/control/health"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/schedule"
	"example.org/tess/internal/syntax/units"
)

// WhyWaiting says, in a user's words, what a waiting or running job is waiting for. It says nothing of other jobs.
func (s *Service) WhyWaiting(ctx context.Context, task uint64, job uint32) []string {
	lines, err := ask(ctx, s, func(r *reconciler) []string {
		j := r.job(schedule.JobID{Task: task, Job: job})
		if j == nil {
			return nil
		}
		var lines []string
		for _, run := range j.Earlier {
			if a := r.attempts[attemptID(run.GetAttempt().GetId())]; a != nil && len(lines) < piecesExplained {
				lines = append(lines, about(j.Running(run.GetAttempt().GetId()))+r.whyRunning(a))
			}
		}
		if waiting := j.WaitingPieces(0, allSteps); len(waiting) > 0 {
			for _, line := range r.whyWaiting(task, waiting[0]) {
				lines = append(lines, about(waiting[0])+line)
			}
		}
		return lines
	})
	if err != nil {
		return []string{"the matchmakers are choosing a new leader; ask again in a moment"}
	}
	return lines
}

// piecesExplained is how many of a job's running pieces get a line each.
const piecesExplained = 8

// about starts a line that concerns only a piece of a job.
func about(p *queue.Piece) string {
	if p.Whole() {
		return ""
	}
	return api.NameSteps(p.First, p.End) + ": "
}

func (r *reconciler) whyRunning(a *attempt) string {
	p := a.pilot
	where := fmt.Sprintf("pilot %s at %s", p.name, p.site.name)
	switch {
	case a.parked:
		return fmt.Sprintf("it has ended on %s, and its output is on its way from region %s to the stores", where, p.region)
	case r.stocks.SetAside(a.id.JobID):
		return fmt.Sprintf("region %s is cut off, and %s may still be running it; it goes elsewhere once the other regions run out of work", p.region, where)
	case p.expired:
		return fmt.Sprintf("%s has been silent for %s; the job goes to the next free slot unless that pilot returns first", where, human(r.now-p.heard))
	case p.health.Troubled() && (a.stall.Since > 0 || a.phase == api.Held_PHASE_UPLOADING):
		return fmt.Sprintf("%s %s; if that lasts, the job goes to a pilot that can finish it, at no cost in tries", where, health.Words(p.request.GetTrouble()))
	case r.health.Stores.TooLarge(a.resultBytes) != "":
		return fmt.Sprintf("it has ended on %s, but %s; unless an admin adds room within max_wait, that costs a try", where, r.health.Stores.TooLarge(a.resultBytes))
	case a.phase == api.Held_PHASE_UPLOADING:
		return "it has ended on " + where + ", which is storing its output"
	case a.usage.GetUnsaved() != "":
		return fmt.Sprintf("it computes on %s, but its saves are not being kept, so a reclaim would cost all since the last: %s", where, a.usage.GetUnsaved())
	case a.usage.GetDeclined() != "":
		return fmt.Sprintf("it computes on %s, but its program cannot be saved just now, so a reclaim would cost all since the last save: %s", where, a.usage.GetDeclined())
	case a.loadsSave:
		return fmt.Sprintf("on %s it is waiting for its last save; `tess grid` shows any caches that are down", where)
	case a.unpacks:
		return fmt.Sprintf("on %s it is waiting for its software or sent files to be fetched and unpacked", where)
	case a.stalled:
		return fmt.Sprintf("on %s it is waiting for its inputs to reach region %s", where, p.region)
	}
	return fmt.Sprintf("it has been computing on %s for %s", where, human(r.now-a.bound)) + savesOf(a.usage)
}

// savesOf continues a sentence about an attempt that runs.
func savesOf(u *api.Usage) (text string) {
	if u.GetRefused() != "" {
		text = "; it started the program again, since it could not go on from its image: " + u.GetRefused()
	} else if u.GetResumedS() > 0 {
		text = "; it went on from a save of " + human(u.GetResumedS()) + " of work"
	}
	if u.GetSaveSerial() > 0 {
		text += "; its last save has " + human(u.GetSavedS()) + " of work"
	}
	return text
}

func (r *reconciler) whyWaiting(task uint64, p *queue.Piece) (lines []string) {
	spec := unit(task, p)
	w, n := r.sched.Explain(spec), spec.Needs
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	if r.stocks.SetAside(spec.ID.JobID) {
		return []string{"it is in the stock of a region that is cut off, which may be running it; it goes elsewhere once the other regions run out of work"}
	}
	streams, lessDisk := p.Job.Task.Info.GetSpec().GetProgram().GetStream(), "use less --disk"
	if !streams && len(spec.Inputs) > 0 {
		lessDisk += ", fewer files per job, or --stream"
	}
	stored := "inputs"
	if w.Disk > n.Disk {
		stored, lessDisk = "inputs and software", lessDisk+", or smaller software"
	}
	if r.health.Stores.Full {
		say("the stores are full, so no job starts until an admin frees space")
	}
	user := p.Job.Task.Info.GetUser()
	most, rationed := r.rations.jobs[user]
	if rationed && most == 0 {
		say("your jobs are held, since %s", r.rations.room.Explain(r.Queue.Storer(user).Stored))
		return lines
	}
	if r.health.Troubled() > 0 {
		say("%d pilots get no work, since their disks hang or they cannot reach the stores; `tess grid` names them", r.health.Troubled())
	}
	if w.FitFree == 0 {
		lines = append(lines, r.sites.whyNotLent(user, n)...)
	}
	if w.Fit == 0 {
		lines = append(lines, r.sites.whyDown(n.Tags)...)
	}
	if w.Pilots == 0 {
		say("no pilot takes work at the moment; it starts when a site lends a machine")
		return lines
	}
	tagsLacked, tagsHelp := lackTags(n.Tags)
	for _, lack := range []struct {
		pilots     int
		what, help string
	}{
		{w.LackTags, tagsLacked, tagsHelp},
		{w.Lack[resource.Cores], fmt.Sprintf("have too few cores (it needs %d)", n.Cores), "ask for fewer --cores"},
		{w.Lack[resource.Memory], "lack memory (it needs " + units.Size(n.Memory).Human() + ")", "ask for less --memory"},
		{w.Lack[resource.Disk], "lack disk (it needs " + units.Size(w.Disk).Human() + " with its " + stored + ")", lessDisk},
		{w.Lack[resource.GPUs], fmt.Sprintf("have too few GPUs (it needs %d)", n.GPUs), "ask for fewer --gpus, or have a site lend some with `tess pilot --gpus`"},
		{w.LackTime, "have too little time left (it needs " + human(w.Time) + ")", "ask for less --time, or let it save with --checkpoint"},
		{w.OtherUser, "serve another user", "they leave when that user has no more work"},
		{w.Reclaimable, "may be reclaimed, and it cannot save its progress often enough", "use --auto-save, --checkpoint, --slices or {input}, or name such a site with --site"},
	} {
		if lack.pilots > 0 && w.Fit == 0 {
			say("%d of %d pilots %s: %s", lack.pilots, w.Pilots, lack.what, lack.help)
		} else if lack.pilots > 0 {
			say("%d of %d pilots %s", lack.pilots, w.Pilots, lack.what)
		}
	}
	if sites := r.sites.steadyLenders(); w.Fit == 0 && w.Reclaimable > 0 && len(sites) > 0 {
		say("a factory at %s offers machines that are never reclaimed; if none starts for about as long as the job would run, it takes one that may be", strings.Join(sites, ", "))
	}
	switch {
	case w.Fit == 0:
		say("no pilot fits it; it waits for one that does")
		return lines
	case w.Capped && rationed && most < int(cmp.Or(r.settings.GetMaxRunningPerUser(), math.MaxInt32)):
		say("only %d more of your jobs may run, since %s", most, r.rations.room.Explain(r.Queue.Storer(user).Stored))
	case w.Capped:
		say("you are running %d jobs, which is the most that one user may", r.settings.GetMaxRunningPerUser())
	case w.Draining:
		say("a pilot is letting its other jobs finish to make room for it")
	case w.ImageWait > 0:
		say("it waits up to %s more for a machine with the processor and kernel that its image needs, and will then start again on any", human(w.ImageWait))
	case w.FitFree > 0 && w.Avoided == w.FitFree:
		say("%d pilots fit it, but it has failed on or beside the %d that have room, so it keeps its tries for another, and those are busy or away", w.Fit, w.FitFree)
	case w.Backlogged > 0:
		say("%d pilots fit it, and %d have room, but %d of those do not take it yet: its output would have to wait behind others for a slow link out", w.Fit, w.FitFree, w.Backlogged)
	case w.Jammed > 0:
		say("%d pilots fit it, and %d have room, but %d of those do not take it yet: it reads much, and the jobs there already wait for their caches or their site's link", w.Fit, w.FitFree, w.Jammed)
	case w.FitFree == 0:
		say("%d pilots fit it, and all are busy; %s", w.Fit, whyOrder(w))
	default:
		say("%d pilots fit it, and %d have room", w.Fit, w.FitFree)
	}
	if w.FitFree == 0 && w.OwnHeld > 0 {
		say("your pool holds %d idle slots, which only its own work can use: shut it down to free them", w.OwnHeld)
	}
	if line := whyData(w); line != "" {
		say("%s", line)
	}
	if line := r.caches.whyFailing(spec.Inputs); line != "" && w.Missing > 0 {
		say("%s", line)
	}
	if w.Data == schedule.DataQueued && w.Missing > 0 && !streams {
		say("a job that reads a small part of each file starts sooner with --stream")
	}
	if w.Start > 0 && w.FitFree == 0 {
		say("the queue and its data need about %s, or less if your share is low; it then waits for a running job to end", human(w.Start))
	}
	return lines
}

// whyOrder says what goes before a job.
func whyOrder(w schedule.Wait) string {
	tasks := fmt.Sprintf("%d tasks of other users and %d of yours have earlier turns", w.Earlier, w.OwnEarlier)
	users := fmt.Sprintf("%d users come before you in fair share", w.Ahead)
	switch {
	case w.InTurn:
		return tasks + "; the task with least left to do goes first"
	case w.Earlier+w.OwnEarlier == 0:
		return users
	}
	return tasks + ", and then " + users
}

// whyData says how a job's inputs stand, unless they are no reason for it to wait.
func whyData(w schedule.Wait) string {
	lacks := fmt.Sprintf("region %s lacks %s of its %s of inputs", w.Region, units.Size(w.Missing).Human(), units.Size(w.Bytes).Human())
	if w.Columns > 0 {
		lacks = fmt.Sprintf("region %s lacks about %s of the %s that its columns take", w.Region, units.Size(w.Missing).Human(), units.Size(w.Columns).Human())
	}
	if w.Reads > 0 && w.Reads < w.Missing {
		lacks += fmt.Sprintf(", of which it is expected to read %s", units.Size(w.Reads).Human())
	}
	link := fmt.Sprintf("the link there carries %s/s", units.Size(w.Rate).Human())
	switch {
	case w.Bytes == 0:
		return ""
	case w.Missing == 0:
		return "its inputs are ready in region " + w.Region
	case w.Data == schedule.DataOnOrder:
		return fmt.Sprintf("it waits for data: %s, and is fetching them; %s, so they should be there in about %s", lacks, link, human(w.Arrival))
	case w.Data == schedule.DataStuck:
		return fmt.Sprintf("it waits for data: %s, and has asked for them, but nothing arrives; `tess grid` shows whether their origin is up", lacks)
	case w.Data == schedule.DataQueued:
		return fmt.Sprintf("it waits for data: %s; %s and is busy with files that more jobs need, so expect them in about %s", lacks, link, human(w.Arrival))
	case w.Data == schedule.DataDelayed && w.Delayed > 0:
		return fmt.Sprintf("it waits for data: %s; the archive was asked %s ago and is sending nothing, as when files are on tape, so there is no forecast", lacks, human(w.Delayed))
	case w.Data == schedule.DataDelayed:
		return fmt.Sprintf("it waits for data: %s; the archive is slow to send others of your files, as when they are on tape, so there is no forecast", lacks)
	case w.Data == schedule.DataStreamed:
		return lacks + ", but it need not wait for them: it will fetch what it reads as it runs"
	case w.Data == schedule.DataPassing:
		return lacks + "; they are more than its caches hold, and few such jobs may read through those at once, so it waits for its turn"
	case w.Data == schedule.DataUnplanned:
		return lacks + "; they will be fetched when your earlier jobs have started"
	}
	return "it is closest to ready where " + lacks
}

// lackTags leaves out the tags that every pilot of this release has.
func lackTags(tags []string) (what, help string) {
	asked := slices.DeleteFunc(slices.Clone(tags), api.IsBuildTag)
	if len(asked) == 0 {
		return "run too old a release of tess", "ask a site to upgrade its pilots"
	}
	text := "lack a tag (it requires " + strings.Join(asked, ", ") + ")"
	if len(asked) < len(tags) {
		text += " or run too old a release of tess"
	}
	return text, "check --require and --site"
}

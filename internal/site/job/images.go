package job

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/parcel"
	"example.org/tess/internal/site/autosave"
	"example.org/tess/internal/site/job/fault"
	"example.org/tess/internal/site/job/local"
	"example.org/tess/internal/site/job/outputs"
	"example.org/tess/internal/site/sandbox"
	"example.org/tess/internal/site/trace"
)

// With --auto-save, the state of the step that is under way is an image of its processes and folders, and a label.
// An image that cannot be resumed costs the step's work so far, and no try.

const labelName = "label"

// A label says which run an image is of, and how to go back to the start of that.
type label struct {
	Run     []byte        `json:"run"`               // a digest of all that it was given
	End     int           `json:"end"`               // of its steps
	Address string        `json:"address,omitempty"` // of its streamed inputs
	Printed [2]int64      `json:"printed"`
	Ran     time.Duration `json:"ran_ns"`
}

// imaging takes the images of one run.
type imaging struct {
	*sandbox.Images
	label label
	ran   time.Duration // when the last was taken, or the run began
	pause time.Duration // that it took
	// After one has been declined, the next try is at a time.
	retry    time.Time
	backOff  time.Duration
	onNotice bool // one has been tried since that
}

// whyNoImages returns what keeps the job's programs from being saved here, if anything does.
func (a *Attempt) whyNoImages() error {
	switch program := a.b.GetProgram(); {
	case a.b.GetNeeds().GetResources().GetGpus() > 0:
		return errors.New("no image can hold the state of a GPU")
	case a.setup.hasImage():
		return errors.New("a program in an --image has namespaces of its own, which no image can hold")
	case a.b.GetTries() >= lastTry: // so no sound job fails for what an image holds, or lacks
		return errors.New("the job has failed twice, so its last try runs from the start and unsaved")
	case program.RefusesTracing():
		return errors.New("the job is not traced (TESS_TRACE=0)")
	}
	return a.runner.cfg.Sandboxes.Saving()
}

func (a *Attempt) autoSaves() bool {
	return a.b.GetProgram().GetAutoSave() && a.saves() && !a.plan.StaysUp()
}

// savedLabel is zero if there is no image, or its label cannot be read.
func (a *Attempt) savedLabel() (l label) {
	for _, f := range a.progress.State {
		if f.Name != labelName || !a.autoSaves() {
			continue
		}
		if r, err := f.Open(); err == nil {
			text, _ := io.ReadAll(r) // it is checked as it is read, and a damaged one ends short
			_, _ = r.Close(), json.Unmarshal(text, &l)
		}
	}
	return l
}

// digestOfRun leaves out what differs between attempts.
func (a *Attempt) digestOfRun(args []string) []byte {
	sum := sha256.New()
	fmt.Fprintf(sum, "%q", args)
	fmt.Fprintf(sum, "%q", slices.DeleteFunc(slices.Clone(a.env), func(setting string) bool {
		return strings.HasPrefix(setting, "TESS_ATTEMPT=") || strings.HasPrefix(setting, "XRDNET_IDENTITY=")
	}))
	from, to := a.plan.Files(a.progress.Next())
	for _, in := range slices.Concat(a.b.Paired()[from:to], a.b.Common()) {
		fmt.Fprintf(sum, " %d %q %d", in.GetFile().GetId(), in.GetFile().GetPath(), in.GetFile().GetSize())
	}
	return sum.Sum(nil)
}

// runImaged runs the steps up to end, from the last image if there is one and it can be resumed.
func (a *Attempt) runImaged(ctx context.Context, args []string, end int) error {
	l := label{Run: a.digestOfRun(args), End: end, Address: a.inputs.Address(), Printed: [2]int64{a.stdout.Mark().Written, a.stderr.Mark().Written}, Ran: a.progress.Ran}
	cause := a.whyNoImages()
	if saved := a.savedLabel(); len(a.progress.State) > 0 {
		switch l.Printed, l.Ran = saved.Printed, saved.Ran; {
		case saved.Run == nil:
			return local.Stamp{Path: labelName}.Damaged()
		case cause != nil:
			a.dropImage(l, cause.Error())
		case !slices.Equal(saved.Run, l.Run):
			a.dropImage(l, "the program would get other arguments, variables or inputs here")
		}
	}
	const mostBusy = 5
	for busy := 0; cause == nil; {
		ending, err := a.runKept(ctx, args, l)
		switch {
		case err != nil:
			return err
		case ending.Refused == autosave.ErrBusy.Error() && busy < mostBusy:
			busy++
		case ending.Refused != "":
			if a.dropImage(l, ending.Refused); ending.Exposed {
				cause = errors.New(ending.Refused) // as it would be again
			}
		default:
			return ending.failure()
		}
		if a.opts.Notice.given() {
			return fault.Reclaimed()
		}
	}
	a.meter.NoteDeclined(cause.Error())
	return a.runOnce(ctx, args, a.b.GetProgram().GetResult())
}

// dropImage goes back to the start of a run.
func (a *Attempt) dropImage(l label, cause string) {
	a.stdout.Truncate(l.Printed[0])
	a.stderr.Truncate(l.Printed[1])
	a.progress.Ran = l.Ran
	a.setState(nil)
	a.markRestartPoint()
	a.meter.NoteRefused(cause, l.Ran)
}

// runKept is runOnce, with images.
func (a *Attempt) runKept(ctx context.Context, args []string, l label) (ending, error) {
	from, err := a.layOutImage()
	defer os.RemoveAll(from)
	if err := cmp.Or(err, a.makeWay(a.b.GetProgram().GetResult())); err != nil {
		return ending{}, err
	}
	images, err := sandbox.NewImages(from)
	if err != nil {
		return ending{}, err
	}
	defer images.Close()
	a.imaging = &imaging{Images: images, label: l, ran: a.progress.Ran}
	defer func() { a.imaging = nil }()
	return a.runWith(ctx, args, 0, func(ctx context.Context, cmd sandbox.Command) (sandbox.Result, error) {
		defer images.Close()
		cmd.Images = images
		return a.box.Run(ctx, cmd)
	})
}

// layOutImage returns a folder that has the files of the last image, if there is one.
func (a *Attempt) layOutImage() (string, error) {
	if len(a.progress.State) == 0 {
		return "", nil
	}
	a.progress.Unvetted = true // what it had looked up in another site's folders is not noted
	dir, err := a.spool.NewPath()
	for _, f := range a.progress.State {
		if err == nil {
			_, err = f.Place(filepath.Join(dir, f.Name))
		}
	}
	return dir, err
}

// heedsNotice reports whether a notice would be news. There need be no imaging.
func (im *imaging) heedsNotice() bool { return im != nil && !im.onNotice }

// untilImage is how long the run may be left alone.
func (a *Attempt) untilImage(leaving bool) time.Duration {
	im := a.imaging
	if leaving && !im.onNotice {
		im.onNotice, im.retry, im.backOff = true, time.Time{}, 0
	}
	if leaving {
		return time.Until(im.retry)
	}
	return max(im.ran+a.ImageEvery(im.pause)-a.progress.Ran, time.Until(im.retry))
}

// steerImages takes an image if one is due. After a notice that ends the run.
func (w *watch) steerImages(ctx context.Context) error {
	const firstRetry, retriesInInterval = 100 * time.Millisecond, 16
	a, im := w.a, w.a.imaging
	notice := a.opts.Notice.given()
	leaving := notice || a.box.Signalled()
	if a.untilImage(leaving) > 0 {
		return nil
	}
	declined, err := w.takeImage(ctx)
	switch {
	case err != nil || declined != nil && ctx.Err() != nil || errors.Is(declined, trace.ErrEnded):
		im.retry = time.Now().Add(firstRetry)
		return err
	case declined != nil:
		im.backOff = max(min(2*im.backOff, max(a.ImageEvery(0)/retriesInInterval, 100*im.pause)), firstRetry)
		if notice {
			im.backOff = firstRetry
		}
		im.retry = time.Now().Add(im.backOff)
		a.meter.NoteDeclined(declined.Error())
	default:
		im.ran, im.backOff = a.progress.Ran, 0
		a.meter.NoteDeclined("")
	}
	if notice && declined == nil {
		return fault.Reclaimed()
	} else if leaving && !notice {
		return signalled(a.box, trace.Signalled)
	}
	return nil
}

// takeImage saves one, unless that is declined. An error says that the run cannot be trusted.
func (w *watch) takeImage(ctx context.Context) (declined, err error) {
	a, im := w.a, w.a.imaging
	dir, err := a.spool.NewPath()
	if err := cmp.Or(err, os.Mkdir(dir, 0o700)); err != nil {
		return err, nil
	}
	var at restartPoint
	var logs []parcel.Source
	var cleared func() (bool, error)
	var files []autosave.File
	files, im.pause, declined = im.Take(dir, func(connections []autosave.Connection) (greetings [][]byte, _ error) {
		for _, c := range connections {
			greeting, err := a.inputs.Greeting(c.Local, c.Peer, c.Sent, c.Read)
			if err != nil {
				return nil, err
			}
			greetings = append(greetings, greeting)
		}
		a.box.Flush()
		at, logs = restartPoint{stdout: a.stdout.Mark(), stderr: a.stderr.Mark()}, []parcel.Source{a.stdout.Snapshot(), a.stderr.Snapshot()}
		cleared = a.inputs.Doubts()
		return greetings, nil
	})
	var state []outputs.File
	if declined == nil {
		state, declined = stateOf(im.label, dir, files)
	}
	if declined == nil {
		declined, err = w.clearImage(ctx, cleared)
	}
	if declined != nil || err != nil {
		_ = os.RemoveAll(dir) // the spool's end removes what is left
		return declined, err
	}
	w.nextMeasure = time.Time{} // the save notes its processor time
	w.measure()
	a.progress.Position = max(a.progress.Position+1, a.progress.Ran)
	a.setState(state)
	a.progress.Class = autosave.Class()
	at.ran, at.position = a.progress.Ran, a.progress.Position
	a.restartPoint = at
	a.saveWith(logs)
	return nil, nil
}

// clearImage holds the run's record against an image that has just been taken.
func (w *watch) clearImage(ctx context.Context, cleared func() (bool, error)) (declined, err error) {
	const patience, look = 2 * time.Second, 10 * time.Millisecond
	for began := time.Now(); ; time.Sleep(look) {
		if sound, err := cleared(); err != nil {
			return nil, err
		} else if sound {
			break
		} else if time.Since(began) > patience {
			return errors.New("the program may have given up on a read"), nil
		}
	}
	w.a.startProbation()
	return nil, cmp.Or(w.record.check(false), context.Cause(ctx))
}

// stateOf lists an image's files in name order.
func stateOf(l label, dir string, files []autosave.File) ([]outputs.File, error) {
	text, err := json.Marshal(l)
	state := []outputs.File{{Name: labelName, Data: text, Stamp: local.Stamp{Size: int64(len(text))}}}
	for _, f := range files {
		stamp, statErr := local.StampOf(filepath.Join(dir, f.Name))
		for _, sum := range f.Sums {
			stamp.Sums = append(stamp.Sums, filetree.Sum{Length: sum.Length, CRC: sum.CRC})
		}
		state, err = append(state, outputs.File{Name: f.Name, Stamp: stamp}), cmp.Or(err, statErr)
	}
	slices.SortFunc(state, func(a, b outputs.File) int { return strings.Compare(a.Name, b.Name) })
	return state, err
}

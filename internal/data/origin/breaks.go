package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/origin/archive"
)

// pastBreak is how much must be readable at a break before a pass is worth starting again.
const pastBreak = 1 << 20

// breaks remembers where passes have failed. The next one tries that place first, so a bad sector does not cost all the bytes before it each time.
type breaks struct {
	mu     sync.Mutex
	places map[copyOf]breakPlace
}

type copyOf struct {
	source, path string
}

func copyAt(source archive.Source, file *api.File) copyOf {
	where, _ := source.(fmt.Stringer) // a data server is
	return copyOf{fmt.Sprint(where), file.GetPath()}
}

type breakPlace struct {
	offset int64
	until  time.Time // after which a pass is tried anyway
}

// checkBreak fails while a copy cannot be read at the place where its last pass broke.
func (t *trees) checkBreak(ctx context.Context, source archive.Source, file *api.File) error {
	t.breaks.mu.Lock()
	place := t.breaks.places[copyAt(source, file)]
	t.breaks.mu.Unlock()
	if time.Now().After(place.until) {
		return nil
	}
	data, _, err := source.Read(archive.Verified(ctx), file.GetPath(), place.offset, pastBreak)         // none of it is used
	if noGoodCopy(err) || errors.Is(err, archive.ErrUnproven) || errors.Is(err, archive.ErrWholeOnly) { // which are for the pass to weigh
		return nil
	} else if err == nil {
		defer data.Close()
		_, err = io.Copy(io.Discard, data)
	}
	if err != nil {
		return fmt.Errorf("the archive cannot give %q from byte %d: %w", file.GetPath(), place.offset, err)
	}
	return nil
}

// notingBreak is data, which is all of a copy.
func (t *trees) notingBreak(ctx context.Context, source archive.Source, file *api.File, data io.Reader) io.Reader {
	var offset int64
	return readerFunc(func(p []byte) (int, error) {
		n, err := data.Read(p)
		if offset += int64(n); err == nil || errors.Is(err, io.EOF) || ctx.Err() != nil || offset < pastBreak {
			return n, err
		}
		b, now := &t.breaks, time.Now()
		b.mu.Lock()
		defer b.mu.Unlock()
		maps.DeleteFunc(b.places, func(_ copyOf, place breakPlace) bool { return now.After(place.until) })
		b.places[copyAt(source, file)] = breakPlace{offset, now.Add(asideLeases * t.node.Directory().Lease())}
		return n, err
	})
}

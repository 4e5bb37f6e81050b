package checkpoint

import (
	"errors"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

const (
	// For this many leases a part does not give way to another job's: ten hours by default, since its job's last piece may run at the night's end.
	partKeptLeases = 600

	partsRoute = partsPrefix + "{task}/{job}"
	partRoute  = partsRoute + "/{piece}/{attempt}/{hash}"
)

// serveParts lets a capability read all the parts of its own job, and write only its attempt's.
func (s *service) serveParts() {
	s.node.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "tess_part_bytes", Help: "Bytes of finished pieces' outputs held for their merges."},
		func() float64 { return float64(s.parts.usedBytes()) }))
	for pattern, h := range map[string]func(http.ResponseWriter, *http.Request, *api.AttemptID){
		"PUT " + partRoute: s.putPart, "GET " + partRoute: s.getPart, "DELETE " + partsRoute: s.discardParts,
	} {
		s.node.Handle(pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			id := addressed(r)
			if id == nil || partsPrefix+r.PathValue("task")+"/"+r.PathValue("job") != partsPath(id) {
				http.Error(w, "the capability is not for this job's parts", http.StatusForbidden)
				return
			}
			<-s.opened
			h(w, r, id)
		}), auth.Data, api.Role_ROLE_CAPABILITY)
	}
}

func parsePart(w http.ResponseWriter, r *http.Request, id *api.AttemptID) (j job, v Version, ok bool) {
	piece, err1 := strconv.ParseUint(r.PathValue("piece"), 10, 32)
	attempt, err2 := strconv.ParseUint(r.PathValue("attempt"), 10, 32)
	j, v = job{id.GetTask(), id.GetJob(), uint32(piece), id.GetHandout()}, Version{Attempt: uint32(attempt)}
	err := errors.Join(err1, err2, v.Hash.UnmarshalText([]byte(r.PathValue("hash"))))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return j, v, err == nil
}

func (s *service) putPart(w http.ResponseWriter, r *http.Request, id *api.AttemptID) {
	j, v, ok := parsePart(w, r, id)
	if !ok {
		return
	}
	if j.piece != id.GetPiece() || v.Attempt != id.GetAttempt() && j.handout == 0 { // a handout's are filed apart
		http.Error(w, "the capability is for another attempt", http.StatusForbidden)
		return
	}
	s.putWhole(w, r, s.partShelf(), j, v)
}

func (s *service) getPart(w http.ResponseWriter, r *http.Request, id *api.AttemptID) {
	if j, v, ok := parsePart(w, r, id); ok {
		s.serve(w, r, s.parts, j, v)
	}
}

func (s *service) discardParts(_ http.ResponseWriter, r *http.Request, id *api.AttemptID) {
	for _, text := range r.URL.Query()["piece"] {
		if piece, err := strconv.ParseUint(text, 10, 32); err == nil {
			s.parts.discard(job{id.GetTask(), id.GetJob(), uint32(piece), id.GetHandout()}, math.MaxUint32)
		}
	}
}

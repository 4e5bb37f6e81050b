package binding

import (
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

// addSeconds gives a binding its second inputs. A job that has not started may have none yet.
func (b *Builder) addSeconds(binding *api.Binding, info *queue.Info, piece *queue.Piece) (err error) {
	if piece.Merges() && piece.First > 0 {
		return nil
	}
	pick := func(name string, files []uint64, stride int) *api.NamedInputs {
		named := &api.NamedInputs{Name: name}
		for i := 0; i < len(files) && err == nil; i += stride {
			var in *api.Input
			in, err = b.input(files[i])
			named.Inputs = append(named.Inputs, in)
		}
		return named
	}
	for _, with := range info.GetWith() {
		binding.With = append(binding.With, pick(with.GetName(), with.GetFiles(), 1))
	}
	files, _ := piece.Job.Friends(piece.From, piece.To)
	for k, name := range info.GetFriends()[:min(len(info.GetFriends()), len(files))] {
		binding.Friends = append(binding.Friends, pick(name, files[k:], len(info.GetFriends())))
		binding.Friends[k].Listed = slices.ContainsFunc(info.GetSpec().GetFriends(), func(s *api.SecondInput) bool { return s.GetName() == name && len(s.GetPairs()) > 0 })
	}
	return err
}

package binding

import (
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// Complete gives a ticket its user, its resources and its binding, whose capabilities are good for every handout of the job.
func (b *Builder) Complete(t *api.Ticket) error {
	binding, err := b.build(t.GetId(), true)
	if err != nil {
		return err
	}
	t.User, t.Needs.Resources = binding.GetUser(), binding.GetNeeds().GetResources()
	t.Binding, err = proto.Marshal(binding)
	return err
}

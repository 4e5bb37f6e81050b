package delivery

import (
	"context"
	"fmt"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/data/placement"
)

// CheckLeaver refuses to do without a store that sees sole copies at a destination's path, where those that stay have another disk.
// It needs that store's word, so neither a lost store nor a destination that is away holds a removal up.
func (svc *Service) CheckLeaver(ctx context.Context, leaver string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*oldPatience)
	defer cancel()
	d := svc.Front.Directory()
	for _, to := range d.GetLayout().GetDestinations() {
		own, others := proto.CloneOf(to), proto.CloneOf(to)
		own.Stores, others.Stores = []string{leaver}, nil
		for _, n := range reaching(to, placement.Staying(d.Servers(api.Role_ROLE_STORE, ""))) {
			others.Stores = append(others.Stores, n.GetName())
		}
		others.Stores = slices.DeleteFunc(others.Stores, func(name string) bool { return name == leaver })
		if !path.IsAbs(to.GetUrl()) || !to.ReachedBy(leaver) || len(others.GetStores()) == 0 { // the registry refuses the last
			continue
		}
		sole, _, err := svc.foldersAt(to.GetName())
		if err != nil {
			return err
		}
		if err := each(ctx, sole, func(ctx context.Context, d *queue.Delivery) error {
			if unseen := svc.seenOnlyBy(ctx, d, own, others); unseen != nil {
				return fmt.Errorf("%s has the only copy of the outputs of task %d, and no store but %s has shown that it sees all of it (%w): "+
					"first mount or copy all there for a store that stays, hidden files too, or remove such tasks", d.To(), d.GetTask(), leaver, unseen)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// seenOnlyBy returns why some stores do not see a folder, or not all of it, if another has it on a disk of its own.
func (svc *Service) seenOnlyBy(ctx context.Context, d *queue.Delivery, own, others *api.Destination) error {
	brief, cancel := context.WithTimeout(ctx, oldPatience) // so that the one is still asked if the others' disk hangs
	defer cancel()
	m := move{Service: svc, to: others}
	unseen := m.try(brief, d, &api.DeliveryOrder{Destination: others})
	marked := unseen == nil
	if marked {
		unseen = m.checkWhole(brief, d, false)
	}
	if unseen == nil || m.try(ctx, d, &api.DeliveryOrder{Destination: own}) != nil || marked && m.areOneDisk(ctx, d, own, others) {
		return nil
	}
	return unseen
}

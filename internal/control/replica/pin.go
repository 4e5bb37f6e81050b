package replica

import "context"

// Pin ties the commands proposed under ctx to this member's present leadership: they are refused in any later one.
func (r *Replica) Pin(ctx context.Context) (context.Context, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader.term == 0 {
		return nil, ErrNotLeader
	}
	return context.WithValue(ctx, termKey{}, r.leader.term), nil
}

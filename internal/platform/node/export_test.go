package node

import "context"

func (n *Node) AskForKeys(ctx context.Context) { n.askForKeys(ctx) }

// SetSeats replaces the number of connections that n takes. Call it before Serve.
func (n *Node) SetSeats(seats func() int) { n.seats = seats }

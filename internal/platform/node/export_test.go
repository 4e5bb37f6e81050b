package node

import "context"

func (n *Node) AskForKeys(ctx context.Context) { n.askForKeys(ctx) }

package node

// keepDeathSignal has nothing to keep. No server runs here, but the client links this package.
func keepDeathSignal() {}

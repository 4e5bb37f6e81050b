package pilot

import (
	"net/http"

	"example.org/tess/api"
	"example.org/tess/internal/data/cacheclient"
	"example.org/tess/internal/data/checkpoint"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/platform/dial"
)

// dataClients reach the data plane for all of a pilot's jobs.
type dataClients struct {
	caches      *cacheclient.Client
	checkpoints *checkpoint.Client
	stores      *storeclient.Client
	close       func()
}

func newDataClients(dialer *dial.Dialer, region string, directory func() *api.Directory) dataClients {
	toStores := &http.Client{Transport: dialer.Bulk(api.Role_ROLE_STORE)}
	caches, stores := cacheclient.New(dialer, region, directory), storeclient.New(toStores, directory)
	stores.Region = region
	return dataClients{
		caches:      caches,
		checkpoints: checkpoint.NewClient(caches.HTTP(), stores.HTTP(), region, directory),
		stores:      stores,
		close: func() {
			caches.Close()
			toStores.CloseIdleConnections()
		},
	}
}

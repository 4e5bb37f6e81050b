package client_test

import (
	"context"
	"log"
	"os"

	"example.org/tess/api"
	"example.org/tess/client"
)

func Example() {
	ctx := context.Background()
	c, err := client.Open("") // $TESS_CONFIG
	if err != nil {
		log.Fatal(err)
	}
	task, err := c.Submit(ctx, client.Submission{
		Key:  "dimuon-v3", // running this program again finds the same task
		Send: []client.File{{Path: "count.py"}},
		Spec: &api.TaskSpec{
			Datasets:    []string{"dimuon"},
			FilesPerJob: 4,
			Program:     &api.Program{Command: []string{"python3", "count.py", "{inputs}"}},
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	if _, err := c.Wait(ctx, task.GetTask(), nil); err != nil {
		log.Fatal(err)
	}
	for job, err := range c.Jobs(ctx, task.GetTask(), client.Committed) {
		if err == nil {
			err = c.ReadFile(ctx, job, job.Result(), "stdout", os.Stdout)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

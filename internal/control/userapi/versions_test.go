package userapi_test

import (
	"testing"

	"example.org/tess/api"
)

func TestAnInputThatNamedVersionsDifferOnIsRefused(t *testing.T) {
	g := start(t, func(*api.Settings) {})
	for _, text := range []string{"old", "new"} {
		g.Write(g.Work, "sf", []byte(text))
		g.Run("dataset", "upload", "calib", "sf")
	}
	g.Write(g.Work, "t.yaml", []byte("command: cat {inputs}\njobs: [{inputs: sf}]"))
	g.refuses("in both calib@1 and calib@2", "submit", "--file", "t.yaml", "--dataset", "calib@1", "--dataset", "calib@2")
	g.prints(g.Run("submit", "--file", "t.yaml"), "new")
}

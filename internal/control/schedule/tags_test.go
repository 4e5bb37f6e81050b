package schedule

import (
	"fmt"
	"testing"

	"example.org/tess/api"
)

// Bug 8880. The filter of tags lets through any list of sites, and about one other tag in seven.
func TestNoJobTakesAnothersPlaceOnAPilotThatLacksItsTags(t *testing.T) {
	has, lacked := append(api.BuildTags(), api.SitesTag([]string{"c"})), []string{api.SitesTag([]string{"a", "b"})}
	for i := range 100 {
		lacked = append(lacked, fmt.Sprint("licence", i))
	}
	for why, task := range map[string]Task{"for its kept inputs": {User: "u"}, "to spread a preview": {User: "u", Preview: true}} {
		for _, tag := range lacked {
			g := newRig(t, Config{})
			jobs, files := passes(8)
			for i := 8; i < len(jobs); i++ {
				jobs[i].Needs.Tags = []string{tag}
			}
			g.hold("a", files...)
			g.join(Machine{Resources: Resources{Cores: 1}, Region: "a", Tags: []string{tag}}) // which is busy
			g.submit(Task{User: "v"}, Job{Needs: Needs{Tags: []string{tag}}})
			g.match()
			m := Machine{Resources: Resources{Cores: 1}, Region: "a", Tags: has}
			if !task.Preview {
				m.Keeps = gib
			}
			g.join(m)
			g.RecallRuns(g.submit(task, jobs...), 1, 1000)
			for range 8 {
				bound := g.match()
				if len(bound) != 1 || bound[0].ID.Job >= 8 {
					t.Errorf("%s, a pilot without %q got %v", why, tag, bound)
					break
				}
				g.End(bound[0].ID, &Usage{Computed: 1000})
			}
		}
	}
}

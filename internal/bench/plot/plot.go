// Package plot draws a replayed night as SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"

	"example.org/tess/internal/bench/check"
)

const (
	width, left, right = 900.0, 70.0, 20.0
	top, slotsHeight   = 56.0, 240.0
	linkHeight, gap    = 22.0, 5.0

	computing, stalled, idle = "#2b7bba", "#d9541e", "#d5d9dd"
	inbound, outbound        = "#3a9a6a", "#333333"
)

type canvas struct {
	bytes.Buffer
	points int
}

func (c *canvas) text(x, y float64, anchor, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func (c *canvas) box(x, y, w, h float64, colour string) {
	fmt.Fprintf(c, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, w, h, colour)
}

func (c *canvas) x(point float64) float64 { return left + (width-left-right)*point/float64(c.points) }

// curve draws share(i), from 0 to 1, upwards from the line y = base.
func (c *canvas) curve(base, height float64, style string, share func(i int) float64) {
	fmt.Fprintf(c, `<polyline %s points="%.0f,%.1f`, style, left, base)
	for i := range c.points {
		fmt.Fprintf(c, " %.0f,%.1f", c.x(float64(i)+0.5), base-height*min(1, share(i)))
	}
	fmt.Fprintf(c, ` %.0f,%.1f"/>`+"\n", width-right, base)
}

func (c *canvas) legend(y float64, entries ...[2]string) {
	for i, e := range entries {
		x := left + 130*float64(i)
		c.box(x, y-10, 12, 12, e[0])
		c.text(x+17, y, "start", e[1])
	}
}

// tick is a round step that divides span into at most eight.
func tick(span float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(span/8)))
	steps := []float64{unit, 2 * unit, 5 * unit, 10 * unit}
	return steps[slices.IndexFunc(steps, func(s float64) bool { return s*8.001 >= span })]
}

// SVG draws slots computing, stalled and idle, and below them each link's use.
func SVG(s *check.Series) []byte {
	c := &canvas{points: len(s.Present)}
	linksTop := top + slotsHeight + 36
	bottom := linksTop + float64(len(s.Links))*(linkHeight+gap)
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %.0f %.0f" font-family="sans-serif" font-size="12">`+"\n", width, bottom+40)
	c.box(0, 0, width, bottom+40, "white")
	c.text(left, 20, "start", s.Title)

	fill := func(colour string) string { return `fill="` + colour + `"` }
	most, base := max(1, slices.Max(s.Present)), top+slotsHeight
	c.legend(top-12, [2]string{computing, "slots computing"}, [2]string{stalled, "stalled on data"}, [2]string{idle, "idle"})
	c.curve(base, slotsHeight, fill(idle), func(i int) float64 { return s.Present[i] / most })
	c.curve(base, slotsHeight, fill(stalled), func(i int) float64 { return (s.Computing[i] + s.Stalled[i]) / most })
	c.curve(base, slotsHeight, fill(computing), func(i int) float64 { return s.Computing[i] / most })
	for v := 0.0; v <= most; v += max(1, tick(most)) {
		c.text(left-8, base-slotsHeight*v/most+4, "end", fmt.Sprintf("%.0f", v))
	}

	c.legend(linksTop-10, [2]string{inbound, "link in, to 100%"}, [2]string{outbound, "link out"})
	for k, l := range s.Links {
		y := linksTop + float64(k)*(linkHeight+gap)
		c.box(left, y, width-left-right, linkHeight, "#f1f3f4")
		c.text(left-8, y+15, "end", l.Region)
		c.curve(y+linkHeight, linkHeight, fill(inbound), func(i int) float64 { return l.In[i] })
		c.curve(y+linkHeight, linkHeight, `fill="none" stroke-width="0.6" stroke="`+outbound+`"`, func(i int) float64 { return l.Out[i] })
	}

	end := s.StepS * float64(c.points)
	for t := 0.0; t <= end; t += tick(end) {
		c.text(c.x(t/s.StepS), bottom+14, "middle", fmt.Sprintf("%.6g", t))
	}
	c.text(width/2, bottom+32, "middle", "seconds")
	if s.BoundS <= end {
		c.box(c.x(s.BoundS/s.StepS), top, 1, bottom-top, "black")
		c.text(c.x(s.BoundS/s.StepS), top-4, "end", "lower bound")
	}
	c.WriteString("</svg>\n")
	return c.Bytes()
}

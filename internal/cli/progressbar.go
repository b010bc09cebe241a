package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

// progressBar shows one stage at a time. On a terminal it redraws its line; elsewhere it prints a line every few seconds.
type progressBar struct {
	output                 io.Writer
	isTerminal, isComplete bool
	stage                  string
	startedAt, drawnAt     time.Time
}

func newProgressBar(output io.Writer) *progressBar {
	file, isFile := output.(*os.File)
	return &progressBar{output: output, isTerminal: isFile && term.IsTerminal(int(file.Fd()))}
}

func (p *progressBar) showProgress(stage string, done, total int64) {
	const width = 30
	now, interval, ending := time.Now(), 5*time.Second, "\n"
	if p.isTerminal {
		interval, ending = 100*time.Millisecond, ""
	}
	if stage != p.stage {
		p.stage, p.startedAt, p.drawnAt = stage, now, time.Time{}
	}
	if p.isComplete && !p.drawnAt.IsZero() || done < total && now.Sub(p.drawnAt) < interval {
		return
	}
	p.isComplete = done >= total
	share := min(float64(done)/float64(max(total, 1)), 1)
	line := fmt.Sprintf("%-18s [%-*s] %3d%%", stage, width, strings.Repeat("#", int(share*width)), int(share*100))
	if elapsed := now.Sub(p.startedAt); elapsed > time.Second && share > 0 && share < 1 {
		line += fmt.Sprintf(", %v left", time.Duration(float64(elapsed)*(1-share)/share).Round(time.Second))
	}
	p.clearLine()
	fmt.Fprint(p.output, line, ending)
	p.drawnAt = now
}

// clearLine precedes other output.
func (p *progressBar) clearLine() {
	if p.isTerminal {
		fmt.Fprint(p.output, "\r\x1b[K")
	}
}

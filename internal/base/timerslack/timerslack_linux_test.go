package timerslack

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const childVariable = "TIMERSLACK_TEST_CHILD"

func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	printSlack := func() {
		slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Println(time.Duration(slack), err)
	}
	if os.Getenv(restartedVariable) != "" {
		printSlack()
	}
	RestartProcess()
	printSlack()
	os.Exit(0)
}

func TestProcessRestartsOnceWithLargeSlackAndResetsItsMainThread(t *testing.T) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.Output()
	if expected := fmt.Sprintln(monitorSlack, nil) + fmt.Sprintln(defaultSlack, nil); err != nil || string(output) != expected {
		t.Errorf("output=%q error=%v, expected %q", output, err, expected)
	}
}

// Of two entries for one variable the first counts, so an empty one would hide the marker from every restart.
func TestProcessWithEmptyMarkerDoesNotRestart(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), childVariable+"=1", restartedVariable+"=")
	output, err := command.Output()
	if expected := fmt.Sprintln(defaultSlack, nil); err != nil || string(output) != expected {
		t.Errorf("output=%q error=%v, expected %q", output, err, expected)
	}
}

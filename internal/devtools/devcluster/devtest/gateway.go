package devtest

import (
	"bufio"
	"errors"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// StartGateway runs `cascade gateway` for the nodes at addresses until the test
// ends, and returns the loopback address that it serves.
func StartGateway(t testing.TB, addresses []string, flags ...string) string {
	t.Helper()
	address, _ := StartGatewayProcess(t, addresses, flags...)
	return address
}

// StartGatewayProcess is StartGateway for a test that sends signals. A --listen among flags replaces the ephemeral port.
func StartGatewayProcess(t testing.TB, addresses []string, flags ...string) (address string, gateway *exec.Cmd) {
	t.Helper()
	return StartGatewayBinary(t, BuildBinary(t), addresses, flags...)
}

// StartGatewayBinary is StartGatewayProcess for another build.
func StartGatewayBinary(t testing.TB, binary string, addresses []string, flags ...string) (address string, gateway *exec.Cmd) {
	t.Helper()
	arguments := []string{"gateway", "--listen", "127.0.0.1:0", "--address", strings.Join(addresses, ",")}
	gateway = exec.CommandContext(t.Context(), binary, append(arguments, flags...)...)
	log, err := gateway.StderrPipe()
	if err := errors.Join(err, gateway.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = gateway.Wait() }) // The error is the kill signal from t.Context.
	line, _ := bufio.NewReader(log).ReadString('\n')
	match := regexp.MustCompile(`msg=serving address=(\S+)`).FindStringSubmatch(line)
	if match == nil {
		t.Fatalf("the gateway did not start: output=%q", line)
	}
	return match[1], gateway
}

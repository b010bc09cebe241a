package server

import (
	"strings"

	"example.com/cascade/internal/model/commandspec"
)

// localCommand is a command that the connection answers without reading data.
type localCommand struct {
	name string
	// arity counts the arguments, the name included; -n means at least n.
	arity int
	// run is given the arguments after the name.
	run                           func(c *connection, operands [][]byte)
	isAllowedBeforeAuthentication bool
	// endsTransaction marks the commands that are allowed after MULTI.
	endsTransaction bool
}

var localCommands = []localCommand{
	{name: "auth", arity: -2, run: bindSession((*session).RunAuth), isAllowedBeforeAuthentication: true},
	{name: "cascade.changes", arity: -2, run: runChanges},
	{name: "cascade.resume", arity: 1, run: runResume},
	{name: "cascade.route", arity: 2, run: runRoute},
	{name: "cascade.routes", arity: 2, run: runRoutes},
	{name: "cascade.unreachable", arity: 2, run: runUnreachable},
	{name: "cascade.waitprimary", arity: 3, run: runWaitPrimary},
	{name: "client", arity: -2, run: bindSession((*session).RunClient)},
	{name: "cluster", arity: -2, run: runCluster},
	{name: "command", arity: -1, run: runCommand},
	{name: "config", arity: -2, run: runConfig},
	{name: "hello", arity: -1, run: bindSession((*session).RunHello), isAllowedBeforeAuthentication: true},
	{name: "info", arity: -1, run: runInfo},
	{name: "quit", arity: -1, run: bindSession((*session).runQuit), isAllowedBeforeAuthentication: true, endsTransaction: true},
	{name: "readonly", arity: 1, run: bindSession((*session).runReadOnly)},
	{name: "readwrite", arity: 1, run: bindSession((*session).runReadWrite)},
	{name: "reset", arity: 1, run: bindSession((*session).runReset), isAllowedBeforeAuthentication: true, endsTransaction: true},
	{name: "select", arity: 2, run: bindSession((*session).RunSelect)},
}

// findLocalCommand runs for every request. The lengths reject nearly all names at once.
func findLocalCommand(name []byte) *localCommand {
	for index := range localCommands {
		if local := &localCommands[index]; isKeyword(name, local.name) {
			return local
		}
	}
	return nil
}

func isKeyword(argument []byte, keyword string) bool {
	return len(argument) == len(keyword) && strings.EqualFold(string(argument), keyword)
}

func listLocalSpecs() []commandspec.Spec {
	specs := make([]commandspec.Spec, len(localCommands))
	for index, local := range localCommands {
		specs[index] = commandspec.Spec{Name: local.name, Arity: local.arity}
	}
	return specs
}

func (local *localCommand) execute(c *connection, arguments [][]byte) {
	if spec := (commandspec.Spec{Arity: local.arity}); !spec.AcceptsArgumentCount(len(arguments)) {
		c.session.Abort()
		writeErrorf(&c.replies, "wrong number of arguments for '%s' command", local.name)
		return
	}
	local.run(c, arguments[1:])
}

func bindSession(run func(*session, [][]byte)) func(*connection, [][]byte) {
	return func(c *connection, operands [][]byte) { run(&c.session, operands) }
}

func runResume(c *connection, _ [][]byte) {
	c.pipeline.flush()
	if c.pipeline.stream.Resume(); c.session.NumbersAfterRefusal {
		c.pipeline.stream.ExpectNumbering()
	}
	c.markIfOutdated()
	c.pipeline.admission.refusal = nil
	if c.Context.Err() != nil {
		c.pipeline.stream.RefuseBurst() // The rest of an aborted connection's input must not execute.
	}
	writeOK(&c.replies)
}

func runCommand(c *connection, _ [][]byte) {
	commandspec.WriteCommandReply(c.Call.Arguments, c.server.localSpecs, &c.replies)
}

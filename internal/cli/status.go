package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/devtools/devcluster"
)

// maxTreeCount is the number of shards above which status prints a line for each.
const maxTreeCount = 4

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [SHARD]",
		Short: "Draw each shard's tree with its epoch, ack set and lag",
		Args:  cobra.MaximumNArgs(1),
	}
	flags := addAdminFlags(command)
	showsTrees := command.Flags().Bool("trees", false, fmt.Sprintf("draw the trees even if there are more than %d shards", maxTreeCount))
	command.RunE = flags.runWithClient(func(command *cobra.Command, arguments []string, client *adminapi.Client) error {
		shard, err := parseOptionalShard(arguments)
		if err != nil {
			return err
		}
		status, err := client.QueryStatus(command.Context(), shard)
		if err != nil {
			return err
		}
		if flags.isJSON {
			locateDevProcesses(status, flags.directory)
			return writeJSON(command.OutOrStdout(), status)
		}
		return printStatus(command.OutOrStdout(), status, *showsTrees || len(status.Shards) <= maxTreeCount)
	})
	return command
}

// locateDevProcesses takes each node's process ID and directory from the
// supervisor of the dev cluster in directory, if there is one. Unlike a
// controller, it knows them for a node that does not answer.
func locateDevProcesses(status adminapi.Status, directory string) {
	if directory == "" {
		return
	}
	cluster, err := devcluster.Attach(directory)
	if err != nil {
		return
	}
	defer cluster.Close()
	processes, _ := cluster.ListProcesses() // Without them the nodes' own reports stand.
	for _, process := range processes {
		for _, shard := range status.Shards {
			if index := slices.IndexFunc(shard.Nodes, func(node adminapi.NodeStatus) bool { return node.ID == process.ID }); index >= 0 {
				shard.Nodes[index].PID, shard.Nodes[index].DataDirectory = process.PID, process.DataDirectory
			}
		}
	}
}

func printStatus(output io.Writer, status adminapi.Status, showsTrees bool) error {
	table := newTable(output)
	fmt.Fprintf(table, "cluster %s, leading controller %s\n", status.ClusterID, cmp.Or(status.Leader, "unknown"))
	printVersions(table, status)
	printStore(table, status)
	printSpares(table, status)
	printSplits(table, status)
	printWarnings(table, status.Warnings)
	if showsTrees {
		for _, shard := range status.Shards {
			printTree(table, shard)
		}
	} else {
		printSummary(table, status.Shards)
	}
	return table.Flush()
}

func printStore(output io.Writer, status adminapi.Status) {
	switch store := status.Store; {
	case !store.Reachable:
		fmt.Fprintln(output, "store: UNAVAILABLE from", status.Controller)
	case store.Tolerance == nil:
		fmt.Fprintln(output, "store: available, external")
	default:
		fmt.Fprintln(output, "store: available, survives", describeTolerance(*store.Tolerance, "controller"))
	}
}

// describeTolerance returns the object of "survives", such as "2 voters or a zone".
func describeTolerance(tolerance adminapi.Tolerance, memberNoun string) string {
	switch {
	case tolerance.NodeCount == 0:
		return "NO FURTHER FAILURE"
	case tolerance.NodeCount > 1:
		memberNoun += "s"
	}
	if tolerance.Zone {
		return fmt.Sprintf("%d %s or a zone", tolerance.NodeCount, memberNoun)
	}
	return fmt.Sprintf("%d %s but not zone %s", tolerance.NodeCount, memberNoun, strings.Join(tolerance.CriticalZones, " or "))
}

func describeShardTolerance(shard adminapi.ShardStatus) string {
	if shard.Unknown || shard.Tolerance.Unknown {
		return "unknown"
	}
	return describeTolerance(shard.Tolerance, "voter")
}

// describeRegionLoss says what the loss of a region would do now.
func describeRegionLoss(shard adminapi.ShardStatus) string {
	loss := shard.RegionLoss
	switch {
	case loss == nil || loss.Unknown:
		return "unknown"
	case loss.Survives:
		return "survived"
	case loss.Loses == adminapi.LossRecent && loss.MaxRegionLagMs > 0:
		return fmt.Sprintf("loses %s, at most %s", formatMilliseconds(float64(loss.LossMs)), formatMilliseconds(float64(loss.MaxRegionLagMs)))
	case loss.Loses == adminapi.LossRecent:
		return "loses " + formatMilliseconds(float64(loss.LossMs))
	case loss.Loses == adminapi.LossNothing:
		return "stops writes (" + strings.Join(loss.CriticalRegions, ", ") + ")"
	}
	return "loses everything"
}

// describeMaxLag counts an unreachable node by its silence, unless the controller itself may be cut off.
func describeMaxLag(shard adminapi.ShardStatus, nodes ...adminapi.NodeStatus) string {
	maxLag, isComplete := 0.0, true
	for _, node := range nodes {
		maxLag, isComplete = max(maxLag, node.LagMs), isComplete && node.State != adminapi.StateUnreachable
	}
	switch {
	case isComplete:
		return formatMilliseconds(maxLag)
	case shard.Unknown:
		return "unknown"
	}
	return "at least " + formatMilliseconds(maxLag)
}

func describeBackup(shard adminapi.ShardStatus) string {
	if shard.Backup == nil {
		return "none known"
	}
	return formatMilliseconds(float64(shard.Backup.AgeMs)) + " old"
}

func printWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(output, "warning:", replaceControlCharacters(warning))
	}
}

func describeHealth(shard adminapi.ShardStatus) string {
	health := "UNAVAILABLE"
	switch {
	case shard.Healthy:
		health = "healthy"
	case shard.Writable:
		health = "degraded"
	case shard.Unknown:
		health = "UNKNOWN"
	}
	if shard.Paused {
		health += ", automation paused"
	}
	return health
}

func printSummary(table io.Writer, shards []adminapi.ShardStatus) {
	fmt.Fprintln(table, "\nSHARD\tEPOCH\tPRIMARY\tZONE\tRULE\tACK SET\tREACHABLE\tMAX LAG\tBACKUP\tSURVIVES\tREGION LOSS\tHEALTH")
	for _, shard := range shards {
		reachableCount := 0
		for _, node := range shard.Nodes {
			if node.State != adminapi.StateUnreachable {
				reachableCount++
			}
		}
		primary, _ := shard.FindNode(shard.Primary)
		health, lag := describeHealth(shard), describeMaxLag(shard, shard.Nodes...)
		if !shard.HasPrimary() && shard.Primary != "" {
			shard.Primary = "last known: " + shard.Primary
		}
		if len(shard.Warnings) > 0 {
			health += ": " + replaceControlCharacters(shard.Warnings[0])
		}
		if len(shard.Warnings) > 1 {
			health += fmt.Sprintf(" (and %d more)", len(shard.Warnings)-1)
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%d\t%d/%d\t%s\t%s\t%s\t%s\t%s\n", shard.ID, shard.Epoch, cmp.Or(shard.Primary, "-"), cmp.Or(primary.Zone, "-"),
			cmp.Or(shard.Rule, "-"), len(shard.AckSet), reachableCount, len(shard.Nodes), lag, describeBackup(shard), describeShardTolerance(shard), describeRegionLoss(shard), health)
	}
}

// treePrinter draws the streams that a shard's nodes report. These can form a
// forest, or for a moment a cycle, so it tracks the nodes that it has printed.
type treePrinter struct {
	table     io.Writer
	shard     adminapi.ShardStatus
	isPrinted map[string]bool
}

func printTree(table io.Writer, shard adminapi.ShardStatus) {
	qualifier := ""
	if !shard.HasPrimary() {
		qualifier = "last known "
	}
	fmt.Fprintf(table, "\nshard %d: %s, %sepoch %d, rule %s, ack set [%s]\n",
		shard.ID, describeHealth(shard), qualifier, shard.Epoch, cmp.Or(shard.Rule, "none"), strings.Join(shard.AckSet, " "))
	fmt.Fprintf(table, "survives %s; backup: %s\n", describeShardTolerance(shard), describeBackup(shard))
	fmt.Fprintf(table, "primary region: %s; region loss: %s; slots: %s\n", cmp.Or(shard.PrimaryRegion, "none"), describeRegionLoss(shard), cmp.Or(shard.Slots.String(), "unknown"))
	printWarnings(table, shard.Warnings)
	fmt.Fprintln(table, "NODE\tROLE\tZONE\tSTATE\tAPPLIED\tLAG\tADDRESS\tNOTES")
	printer := treePrinter{table, shard, make(map[string]bool)}
	if primary, found := shard.FindNode(shard.Primary); found {
		printer.printSubtree(primary, "", "")
	}
	for _, isRootRequired := range []bool{true, false} {
		for _, node := range shard.Nodes {
			if !printer.isPrinted[node.ID] && (node.Parent == "" || !isRootRequired) {
				printer.printSubtree(node, "", "")
			}
		}
	}
}

// printSubtree prints node after branch, and its descendants after indent.
func (p treePrinter) printSubtree(node adminapi.NodeStatus, branch, indent string) {
	p.isPrinted[node.ID] = true
	applied, lag := node.AppliedGTID, describeMaxLag(p.shard, node)
	if node.State == adminapi.StateUnreachable {
		applied = "-"
	}
	fmt.Fprintf(p.table, "%s%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", branch, node.ID, node.Role, node.Zone, node.State,
		applied, lag, node.Address, strings.Join(p.listNotes(node), ", "))

	children := slices.DeleteFunc(slices.Clone(p.shard.Nodes), func(child adminapi.NodeStatus) bool {
		return child.Parent != node.ID || p.isPrinted[child.ID]
	})
	// Shorter IDs first puts reader2 before reader10.
	slices.SortStableFunc(children, func(a, b adminapi.NodeStatus) int { return cmp.Compare(len(a.ID), len(b.ID)) })
	for index, child := range children {
		if index == len(children)-1 {
			p.printSubtree(child, indent+"└─ ", indent+"   ")
		} else {
			p.printSubtree(child, indent+"├─ ", indent+"│  ")
		}
	}
}

func (p treePrinter) listNotes(node adminapi.NodeStatus) []string {
	var notes []string
	if slices.Contains(p.shard.AckSet, node.ID) {
		notes = append(notes, "ack")
	}
	if node.DrainPending != "" {
		notes = append(notes, "drain unfinished ("+node.DrainPending+")")
	} else if node.Drained {
		notes = append(notes, "drained")
	}
	if node.Disk.IsWarming {
		notes = append(notes, "warming")
	}
	if primary, _ := p.shard.FindNode(p.shard.Primary); node.Version != primary.Version && node.Version != "" {
		notes = append(notes, replaceControlCharacters(node.Version))
	}
	if node.Disk.Space == nodeapi.SpaceLow || node.Disk.Space == nodeapi.SpaceFull {
		notes = append(notes, fmt.Sprintf("disk %s (%d MiB left)", node.Disk.Space, node.Disk.AvailableBytes>>20))
	}
	if node.Pinned {
		notes = append(notes, "pinned")
	}
	if p.shard.HasPrimary() && node.Parent != node.PlannedParent && node.PlannedParent != "" {
		notes = append(notes, "moving to "+node.PlannedParent)
	}
	return notes
}

# Draws the plots of earlier-figures.md. Run it from this directory: gnuplot plots.gnuplot
set datafile separator ","
set terminal pngcairo size 1000,420 font "sans,11"
set grid
set key top left

set output "latency-against-load.png"
set xlabel "offered decisions/s"
set ylabel "commit latency, ms"
set logscale y
set xrange [0:28000]
set yrange [5:2000]
select_value(version, field) = strcol(1) eq version && $2 == 14 ? column(field) : NaN
plot "latency-against-load.csv" skip 1 using 4:(select_value("baseline", 7)) with points pt 6 lc "gray50" title "baseline, p99 of the worst second", \
  "" skip 1 using 4:(select_value("bfb45fb", 7)) with points pt 7 lc "#c0392b" title "current, p99 of the worst second", \
  "" skip 1 using 4:(select_value("bfb45fb", 6)) with points pt 7 lc "#2471a3" title "current, p50", \
  100 dt 2 lc "black" title "100 ms"

set terminal pngcairo size 1000,720 font "sans,11"
set output "thousand-machines.png"
set multiplot
set lmargin 11
set rmargin 3
set xrange [0:840]
unset xlabel
unset logscale y
set object 1 rect from 700, graph 0 to 730, graph 1 fc "#fadbd8" fs solid noborder behind
set object 2 rect from 750, graph 0 to 760, graph 1 fc "#fdebd0" fs solid noborder behind
set origin 0, 0.62
set size 1, 0.38
set yrange [0:70000]
set ylabel "decisions/s"
set label 1 "no quorum" at 715, graph 0.04 rotate font "sans,9"
set label 2 "burst" at 755, graph 0.04 rotate font "sans,9"
set label 3 "ramp" at 810, graph 0.04 rotate font "sans,9"
set label 4 "warm-up ends" at 330, graph 0.5 rotate font "sans,9"
plot "thousand-machines.csv" skip 1 using 1:2 with lines lc "gray50" title "offered", "" skip 1 using 1:3 with lines lc "#2471a3" title "committed"
unset label
set origin 0, 0.42
set size 1, 0.2
faults = "kill pause lie power partition wipe"
set yrange [0.3:6.7]
unset ylabel
set ytics ("kill" 1, "pause" 2, "new liar" 3, "power loss" 4, "partition" 5, "empty disk" 6) font "sans,9"
plot for [i = 1:words(faults)] "thousand-machines-faults.csv" skip 1 using 1:(strcol(2) eq word(faults, i) ? i : NaN) with points pt 7 ps 0.6 lc "black" notitle
set origin 0, 0
set size 1, 0.42
set xlabel "seconds"
set ylabel "commit latency, ms"
set ytics autofreq font "sans,11"
set logscale y
set yrange [10:20000]
set key top center
plot "thousand-machines.csv" skip 1 using 1:5 with lines lc "#c0392b" title "p99", "" skip 1 using 1:4 with lines lc "#2471a3" title "p50"
unset multiplot

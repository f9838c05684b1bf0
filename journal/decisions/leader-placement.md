# Leader placement that cannot overload a node

On 15 machines, [two of five source nodes led nothing, and one sink node led everything](../measurements/where-the-time-goes.md).
The leader plan now bounds what a node receives, whatever the weights say, and an apply backlog moves no leader.

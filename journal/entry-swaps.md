# Admitting 1.2 million members
